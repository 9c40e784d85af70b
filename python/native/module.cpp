// tidelock._native: only what Python cannot do for itself. The public face is in python/tidelock.
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "client.hpp"
#include "client/run_wishes.hpp"
#include "gil.hpp"
#include "linux/cluster/cluster_reader.hpp"
#include "linux/cluster/last_status.hpp"
#include "linux/cluster/list_runs.hpp"
#include "linux/graph/known_code.hpp"
#include "linux/graph/load_graph.hpp"

namespace tidelock::python {
namespace {

namespace py = pybind11;
using WithoutGil = py::call_guard<Unlocked>;
using Bytes = py::array_t<std::uint8_t, py::array::c_style>;

std::string status(const ClusterLocation& cluster) {
  Client client(cluster.resolve(), Unlocked::heed_signals);
  return to_json(cluster.is_stopped() ? load_last_status(cluster) : client.ask({}));
}

std::string runs(const ClusterLocation& cluster) {
  Client client(cluster.resolve(), Unlocked::heed_signals);
  return to_json(cluster.is_stopped() ? list_runs(cluster) : client.ask({Verb::list}).runs);
}

void stop(const ClusterLocation& cluster) { Client(cluster.resolve(), Unlocked::heed_signals).ask({Verb::stop}); }

// Returns the run's name.
std::string submit(const ClusterLocation& cluster, const std::string& path, std::optional<Round> rounds,
                   std::optional<double> rate, std::optional<double> latency_s, std::optional<Pacing> pacing,
                   std::optional<std::uint32_t> synthetic, std::optional<Round> retain, std::uint32_t machines,
                   std::optional<bool> fixed_heads, double timeout_s) {
  const Graph graph = load_graph(path).graph;
  remember_code(graph);
  Client client(cluster.resolve(), Unlocked::heed_signals);
  RunWishes wishes{rate, latency_s, pacing, retain, std::nullopt, std::nullopt, fixed_heads};
  const auto own = client.options_of(name_of_run(cluster.run.name, graph), from_seconds(timeout_s));
  if (own) wishes = wishes.or_those_of(*own, graph);
  const RunOptions options = wishes.applied_to(
      {.rounds = std::min(rounds.value_or(kForever), kForever), .synthetic = synthetic, .machines = machines}, graph);
  return client.submit(graph, cluster.run.name, options, from_seconds(timeout_s)).name;
}

// A row for each round, or None at the end.
std::optional<Bytes> next_rows(ClusterReader& reader) {
  const std::optional<Frames> frames = [&] {
    const Unlocked unlocked;
    return reader.next();
  }();
  if (!frames) return std::nullopt;
  Bytes rows({static_cast<std::size_t>(frames->end() - frames->first), reader.frame_bytes()});
  auto* to = reinterpret_cast<std::byte*>(rows.mutable_data());
  for (Round round = frames->first; round < frames->end(); ++round) to = std::ranges::copy(frames->at(round), to).out;
  return rows;
}

void write_rows(Feeder& feeder, const Bytes& rows) {
  const ByteView frames = std::as_bytes(std::span(rows.data(), rows.size()));
  const Unlocked unlocked;
  feeder.write(frames);
}

}  // namespace

void bind_radio(py::module_& module);

PYBIND11_MODULE(_native, module) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("tidelock"));
  py::register_exception<BadInput>(module, "BadInput", PyExc_ValueError);
  py::register_exception<Failure>(module, "Failure", PyExc_RuntimeError);
  py::enum_<Pacing>(module, "Pacing")
      .value("elastic", Pacing::elastic)
      .value("greedy", Pacing::greedy)
      .value("barrier", Pacing::barrier);

  module.def(
      "check", [](const std::string& path) { load_graph(path); }, WithoutGil());

  py::class_<EtcdAccess>(module, "EtcdAccess")
      .def(py::init<std::vector<std::string>>())
      .def_readonly("urls", &EtcdAccess::urls)
      .def_readwrite("ca", &EtcdAccess::ca_file)
      .def_readwrite("cert", &EtcdAccess::cert_file)
      .def_readwrite("cert_key", &EtcdAccess::cert_key_file)
      .def_readwrite("login", &EtcdAccess::login_file);

  py::class_<ClusterLocation>(module, "Cluster")
      .def(py::init([](std::string dir, EtcdAccess etcd, std::string key_file) {
        const ClusterLocation cluster{.dir = std::move(dir), .etcd = std::move(etcd), .key_file = std::move(key_file)};
        cluster.resolve();
        return cluster;
      }))
      .def("of_run",
           [](ClusterLocation cluster, std::string name) {
             cluster.run = {std::move(name)};
             return cluster;
           })
      .def("is_stopped", &ClusterLocation::is_stopped)
      .def("runs", runs, WithoutGil())
      .def("status", status, WithoutGil())
      .def("stop", stop, WithoutGil())
      .def("submit", submit, WithoutGil())
      .def(
          "reader",
          [](const ClusterLocation& cluster, std::string name, bool is_feed, std::optional<Round> first,
             std::optional<Round> end, bool follow) {
            const Rounds rounds{first ? std::min(*first, kForever) : ClusterReader::kItsStart,
                                std::min(end.value_or(kForever), kForever)};
            return std::make_unique<ClusterReader>(cluster, std::move(name), is_feed, rounds, follow,
                                                   Unlocked::heed_signals);
          },
          WithoutGil())
      .def(
          "feeder",
          [](const ClusterLocation& cluster, const std::string& node, Round first) {
            return std::make_unique<Feeder>(cluster, node, first, Unlocked::heed_signals);
          },
          WithoutGil());

  py::class_<ClusterReader>(module, "Reader")
      .def_property_readonly("frame_bytes", &ClusterReader::frame_bytes)
      .def_property_readonly("first", &ClusterReader::first)
      .def("begin_with_what_is_kept", &ClusterReader::begin_with_what_is_kept)
      .def("next", next_rows);

  py::class_<Feeder>(module, "Feeder")
      .def_property_readonly("frame_bytes", &Feeder::frame_bytes)
      .def_property_readonly("acked", &Feeder::acked)
      .def("write", write_rows);

  py::class_<BackgroundCluster>(module, "LocalCluster")
      .def(py::init(
          [](const std::string& dir, std::size_t machines, const std::string& program, const std::string& http) {
            const Unlocked unlocked;
            return std::make_unique<BackgroundCluster>(LocalCluster::Options{
                .dir = dir, .machines = machines, .agent_command = {program, "agent"}, .http = http});
          }))
      .def_property_readonly("page_url", &BackgroundCluster::page_url)
      .def("close", &BackgroundCluster::close, WithoutGil());
#ifdef TIDELOCK_RADIO
  bind_radio(module);
#endif
}

}  // namespace tidelock::python

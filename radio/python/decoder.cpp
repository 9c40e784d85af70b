// tidelock._native.Decoder: a correlator's frames as numpy arrays, with the values that a Measurement Set would have.
#include <pybind11/numpy.h>
#include <pybind11/stl.h>

#include "linux/cluster/described_run.hpp"
#include "linux/graph/load_graph.hpp"
#include "python/native/gil.hpp"
#include "radio/correlator/astrometry.hpp"
#include "radio/correlator/sample_times.hpp"
#include "radio/ms/conversion.hpp"

namespace tidelock::python {
namespace {

namespace py = pybind11;
using namespace py::literals;

// The array takes the values over.
template <class T>
py::array_t<T> to_numpy(std::vector<T>& values) {
  auto* owned = new std::vector<T>(std::move(values));
  const py::capsule owner(owned, [](void* vector) { delete static_cast<std::vector<T>*>(vector); });
  return py::array_t<T>(std::ssize(*owned), owned->data(), owner);
}

class Decoder {
 public:
  Decoder(radio::Correlator correlator, Round first_kept, bool plain_weights)
      : correlator_(std::move(correlator)),
        integrations_(correlator_),
        first_kept_(first_kept),
        flagging_{.plain_weights = plain_weights} {
    radio::check_weights(correlator_, flagging_);
  }

  Round first_kept() const { return first_kept_; }

  py::dict axes() const {
    const radio::MeasurementSet::Description description = radio::describe(correlator_);
    return py::dict("antennas"_a = description.antennas, "frequencies"_a = description.channels_hz,
                    "polarisations"_a = description.polarisations, "bands"_a = description.bands,
                    "interval"_a = static_cast<double>(correlator_.integration_rounds) * correlator_.round_seconds());
  }

  // Returns the integrations that these complete, but for idle ones.
  py::list add(const py::array_t<std::uint8_t, py::array::c_style>& rows) {
    ByteView frames = std::as_bytes(std::span(rows.data(), rows.size()));
    radio::insist(
        frames.size() % correlator_.frame_bytes == 0,
        fmt::format("give whole frames of output '{}', of {} bytes", correlator_.output, correlator_.frame_bytes));
    py::list moments;
    for (radio::MeasurementSet::Moment moment; const radio::Integration* integration = next(frames, moment);
         moment = {}) {
      const std::int64_t unix_ns =
          correlator_.observation.start * 1'000'000'000 +
          std::llround(
              radio::utc_seconds(correlator_.observation.start, correlator_.middle_seconds(integration->index)) * 1e9);
      moments.append(py::dict("time"_a = unix_ns, "scan"_a = moment.scan, "field"_a = py::bytes(moment.field),
                              "centre"_a = std::pair(integration->scan.centre.ra_deg, integration->scan.centre.dec_deg),
                              "uvw"_a = to_numpy(moment.uvw), "data"_a = to_numpy(moment.data),
                              "weights"_a = to_numpy(moment.weights)));
    }
    return moments;
  }

 private:
  const radio::Integration* next(ByteView& frames, radio::MeasurementSet::Moment& moment) {
    const Unlocked unlocked;
    while (!frames.empty()) {
      const radio::Integration* integration = integrations_.add(frames.first(correlator_.frame_bytes));
      frames = frames.subspan(correlator_.frame_bytes);
      if (integration == nullptr || integration->scan.intent == radio::Intent::idle) continue;
      radio::convert(correlator_, *integration, flagging_, moment);
      return integration;
    }
    return nullptr;
  }

  const radio::Correlator correlator_;
  radio::Integrations integrations_;
  const Round first_kept_;
  const radio::Flagging flagging_;
};

std::unique_ptr<Decoder> of_graph(const std::string& path, const std::string& first_bytes, bool plain_weights) {
  radio::Label label;
  first_bytes.copy(reinterpret_cast<char*>(&label), sizeof label);
  return std::make_unique<Decoder>(radio::Correlator::that_made(label, load_graph(path).graph), 0, plain_weights);
}

std::unique_ptr<Decoder> of_run(ClusterLocation& cluster, const std::string& output, bool plain_weights) {
  const DescribedRun run = DescribedRun::at(cluster);
  radio::Correlator correlator = radio::Correlator::in(run.graph, output);
  return std::make_unique<Decoder>(std::move(correlator), run.first_kept(output), plain_weights);
}

}  // namespace

void bind_radio(py::module_& module) {
  using radio::SampleTimes;
  py::class_<SampleTimes>(module, "SampleTimes")
      .def_static(
          "of_graph",
          [](const std::string& path, const std::string& log) { return SampleTimes(load_graph(path).graph, log); },
          py::call_guard<Unlocked>())
      .def_static(
          "of_run",
          [](ClusterLocation& cluster, const std::string& log) {
            return SampleTimes(DescribedRun::at(cluster).graph, log);
          },
          py::call_guard<Unlocked>())
      .def("unix_ns", [](const SampleTimes& times, const py::array_t<Round>& rounds) {
        return py::vectorize([&](Round round) { return times.utc(round).time_since_epoch().count(); })(rounds);
      });
  py::class_<Decoder>(module, "Decoder")
      .def_static("of_graph", of_graph, py::call_guard<Unlocked>())
      .def_static("of_run", of_run, py::call_guard<Unlocked>())
      .def_property_readonly("first_kept", &Decoder::first_kept)
      .def("axes", &Decoder::axes)
      .def("add", &Decoder::add);
}

}  // namespace tidelock::python

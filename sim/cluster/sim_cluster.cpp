#include "cluster/sim_cluster.hpp"

#include "client/control_call.hpp"
#include "core/codec.hpp"

namespace tidelock::sim {

void SimMachine::start() {
  if (running()) return;
  computer_.power_on();
  computer_.kill_all();
  Process& process = computer_.spawn("agent");
  agent_ = &process;
  process.on_failure = [this](const std::string& message) {
    if (!on_failure) throw Failure(computer_.name() + ": " + message);
    on_failure(message);
  };
  streams_.serve(process);
  host_ = &process.emplace<SimHost>(process, workload_, &streams_);
  host_->cores = config_.cores;
  config_.pid = static_cast<int>(process.id());
  view_ = &process.emplace<Agent>(process.loop(), process.network(), process.disk(), process.store(), *host_, config_);
}

SimCluster::SimCluster(World& world) : world_(world), console_(world.add_computer("console")) {
  world.etcd().on_write = [this](const std::string& key, const Stored& stored) {
    if (key == progress_key(plan_.run) && on_new_progress) on_new_progress(decode<Progress>(stored.value));
    if (key == kClusterKey) follow(stored);
  };
}

void SimCluster::follow(const Stored& record) {
  ClusterMap map{record.revision == kAbsent ? ClusterRecord{} : decode_record(record.value)};
  if (map.history == map_.history) return;
  for (const auto& [run, digest] : map.open) {
    const bool same = map_.open.contains(run) && map_.open.at(run) == digest;
    map.runs[run] =
        same ? map_.runs.at(run)
             : from_records(run, digest, world_.etcd().peek(Scan{records_prefix(run), kAbsent, {}, SIZE_MAX}).values)
                   .value();
  }
  map.share_machines();
  map_ = std::move(map);
  const Plan* latest = map_.find(map_.latest);
  const Plan before = std::exchange(plan_, latest != nullptr ? *latest : Plan{{.machines = map_.machines}});
  if (on_new_plan) on_new_plan(before);
}

void SimCluster::restore_etcd(const Etcd::Image& image) {
  world_.etcd().restore(image);
  follow(world_.etcd().peek(kClusterKey));
}

SimCluster::~SimCluster() {
  world_.etcd().on_write = nullptr;
  for (Computer& computer : world_.computers()) computer.kill_all();
}

void SimCluster::add_machines(std::size_t count, AgentConfig config) {
  for (std::size_t i = 0; i < count; ++i) {
    Computer& computer = world_.add_computer("m" + std::to_string(machines_.size()));
    computer.reading_takes = 1ns;
    config.name = computer.name();
    config.address = computer.address();
    machines_.emplace_back(computer, workload_, config).start();
  }
}

Process* SimCluster::node_process(NodeId node) const {
  for (const SimMachine& machine : machines_) {
    if (Process* process = machine.node_process(node)) return process;
  }
  return nullptr;
}

std::optional<Status> SimCluster::submit(const Graph& graph, const RunOptions& options, Duration timeout,
                                         const std::string& name) {
  if (options.synthetic) workload_.synthetic = synthetic_feeds(graph, *options.synthetic);
  Process& client = console_.spawn("submit");
  std::optional<BlobName> blob;
  client.emplace<BlobUpload>(client.loop(), client.store(), to_blob(graph),
                             [&](BlobName done) { blob = std::move(done); });
  world_.run_until([&] { return blob.has_value(); }, world_.now() + timeout);
  client.kill();
  if (!blob) return std::nullopt;
  return ask({Verb::submit, 0, world_.random().next() | 1, name_of_run(name, graph), *blob, meaning_of(graph), options},
             timeout);
}

std::optional<Status> SimCluster::ask(Request request, Duration timeout) {
  if (request.run == 0 && request.is_an_order_for_a_run()) request.run = map_.latest;  // As a command does.
  Process& client = console_.spawn("ask");
  std::optional<Answer> answer;
  auto& view = client.emplace<ClusterView>(client.loop(), client.network(), client.store());
  client.emplace<ControlCall>(view, request, [&](Answer given) { answer = std::move(given); });
  world_.run_until([&] { return answer.has_value(); }, world_.now() + timeout);
  client.kill();
  if (!answer) return std::nullopt;
  if (!answer->refusal.empty()) throw BadInput(answer->refusal);
  if (!answer->failure.empty()) throw Failure(answer->failure);
  return std::move(answer->status);
}

}  // namespace tidelock::sim

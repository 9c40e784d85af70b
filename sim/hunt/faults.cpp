// The nemesis's faults, one function each.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "core/codec.hpp"
#include "hunt/nemesis.hpp"

namespace tidelock::sim {

std::string Nemesis::kill_node() {
  Process* process = cluster_.node_process(random_.below(round_cost_.size()));
  if (process == nullptr) return {};
  process->kill();
  return process->name();
}

std::string Nemesis::pause_node() {
  Process* process = cluster_.node_process(random_.below(round_cost_.size()));
  if (process == nullptr) return {};
  process->pause();
  in_a_while([process] { process->resume(); });
  return process->name();
}

std::string Nemesis::change_speed() {
  const std::size_t node = random_.below(round_cost_.size());
  round_cost_[node] = random_.any_scale(1us, 4 * scenario_.storm / scenario_.options.rounds);
  return scenario_.graph.nodes[node].name;
}

// Two must be left, or nothing can be saved, and the run must have started, or it would wait for this one.
std::string Nemesis::lose_machine() {
  SimMachine& machine = victim();
  const std::string& name = machine.computer().name();
  if (cluster_.machines().size() - gone_.size() < 3 || cluster_.plan().logs.empty()) return {};
  if (swap_drive(machine, {}).empty()) return {};
  gone_.insert(name);
  return name;
}

// At one instant, and for good if enough are left. The drives that they had do not come back as old ones.
std::string Nemesis::lose_two() {
  SimMachine& one = victim();
  SimMachine& other = victim();
  if (&one == &other || is_gone(one.computer().name()) || is_gone(other.computer().name())) return {};
  if (cluster_.plan().logs.empty() || !referee_.drives().can_spare_all({&one, &other})) return {};
  for (SimMachine* machine : {&one, &other}) {
    machine->computer().cut_power();
    machine->computer().drive().restore({});
    backups_[machine->computer().name()] = {{}};
    restart_later(*machine);
    if (cluster_.machines().size() - gone_.size() >= 3 && random_.chance(0.5)) gone_.insert(machine->computer().name());
  }
  return one.computer().name() + " and " + other.computer().name();
}

// Its head is away for longer than anyone waits, and another member restarts or is away too. Readers look in.
std::string Nemesis::strand_output() {
  const Plan& plan = cluster_.plan();
  if (plan.logs.empty()) return {};
  const LogLayout& layout = plan.logs[scenario_.graph.log_of_output(random_.below(scenario_.graph.outputs.size()))];
  const std::string title = layout.title();
  const std::string away = plan.machines[layout.tail.ensemble.members[0].machine].name;
  const std::string other = plan.machines[layout.tail.ensemble.members[1].machine].name;
  for (SimMachine& machine : cluster_.machines()) {
    const std::string& name = machine.computer().name();
    if (name != away && name != other) continue;
    machine.computer().cut_power();
    const Duration absence = name == away || random_.chance(0.5) ? random_.between(2s, 5s) : 0s;
    world_.after(absence, storm_.guard([this, &machine] { restart_later(machine); }));
  }
  for (int reader = 0; reader < 8; ++reader) {
    world_.after(random_.between(0s, 3s), striking_.guard([this] { clients_.start_reader(); }));
  }
  return fmt::format("{} on {} and {}", title, away, other);
}

std::string Nemesis::flip_bit() {
  SimMachine& machine = victim();
  Drive& drive = machine.computer().drive();
  Drive::Image image = drive.snapshot();
  std::erase_if(image, [](const auto& file) { return file.second.empty(); });
  if (image.empty()) return {};
  auto& [path, bytes] = *std::next(image.begin(), static_cast<std::ptrdiff_t>(random_.below(image.size())));
  if (bytes != drive.visible(path) && !path.ends_with(".log")) return {};
  const std::uint64_t bit = random_.below(8 * bytes.size());
  bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ 1 << bit % 8);
  if (!referee_.drives().can_spare(machine, image, true)) return {};
  drive.flip_bit(path, bit);
  return fmt::format("byte {} of {} on {}", bit / 8, path, machine.computer().name());
}

std::string Nemesis::swap_drive(SimMachine& machine, const Drive::Image& image) {
  if (is_gone(machine.computer().name()) || !referee_.drives().can_spare(machine, image, false)) return {};
  machine.computer().cut_power();
  machine.computer().drive().restore(image);
  restart_later(machine);
  return machine.computer().name();
}

std::string Nemesis::old_disk() {
  SimMachine& machine = victim();
  return swap_drive(machine, random_.pick(backups_[machine.computer().name()]));
}

std::string Nemesis::empty_disk() { return swap_drive(victim(), {}); }

// It may outlive the storm, which is seldom long enough for it to be noticed. Its writes land after its logs have
// moved.
std::string Nemesis::hang_disk() {
  Computer& computer = victim().computer();
  const bool reads_too = random_.chance(0.5);
  computer.drive().hang(reads_too ? Drive::Hang::everything : Drive::Hang::writes);
  const Task cure = [this, &computer] {
    spdlog::warn("CURE the disk of {}", computer.name());
    computer.drive().hang(Drive::Hang::nothing);
    const MachineId id = cluster_.plan().find_machine(computer.name());
    if (id != kNoMachine && !cluster_.plan().machines[id].up)
      ++tally_["hung disks that woke on a machine counted as down"];
  };
  if (!never_undo_) world_.after(random_.between(0s, 10s), cure);
  return computer.name() + (reads_too ? ", reads too" : "");
}

// Not in the first generation, where it means that the graph does not fit.
std::string Nemesis::use_up_memory() {
  if (cluster_.plan().generation < 2) return {};
  Computer& computer = victim().computer();
  computer.short_of_memory = true;
  in_a_while([&computer] { computer.short_of_memory = false; });
  return computer.name();
}

std::string Nemesis::kill_client() {
  clients_.kill_one();
  return "one";
}

std::string Nemesis::start_reader() {
  clients_.start_reader();
  return "one";
}

std::string Nemesis::start_rival() {
  clients_.start_rival();
  return "one";
}

std::string Nemesis::drain() {
  const std::string& name = victim().computer().name();
  const auto set = [this, name](Standing standing) {
    clients_.request({.verb = Verb::set_standing, .machine = name, .standing = standing});
  };
  set(Standing::drained);
  in_a_while([set] { set(Standing::in_service); });
  return name;
}

// The next one must find its log by way of its agent, and that by way of a peer.
std::string Nemesis::strand_source() {
  const auto& sources = scenario_.options.sources;
  const auto sends_alone = [](const auto& each) { return each.second.command.starts_with("send"); };
  const auto source = std::ranges::find_if(sources, sends_alone);
  if (source == sources.end()) return {};
  const LogId feed = source->first;
  const Plan& plan = cluster_.plan();
  Computer& computer = cluster_.machine(plan.machines[plan.logs[feed].tail.head()].name).computer();
  world_.etcd().set_reachable(computer, false);
  computer.kill_each("source");
  in_a_while([this, &computer] { world_.etcd().set_reachable(computer, true); });
  return computer.name();
}

std::string Nemesis::rebalance() {
  clients_.request({.verb = Verb::rebalance, .submission = random_.next() | 1});
  return "all";
}

// Only rounds that etcd knows of. Both copies of a later one can look just like a write that a power cut tore.
std::string Nemesis::erase_rounds() {
  const Buffer stored = world_.etcd().peek(progress_key(cluster_.plan().run)).value;
  const Progress progress = stored.empty() ? Progress{} : decode<Progress>(stored);
  if (progress.logs.empty()) return {};
  const auto log = static_cast<LogId>(random_.below(progress.logs.size()));
  if (progress.committed(log) == 0) return {};
  const Round first = random_.below(progress.committed(log));
  const Round end = std::min(progress.committed(log), first + random_.any_scale(1, 32));
  for (Round round = first; round < end; ++round) referee_.drives().erase(log, round);
  return fmt::format("{} to {} of {}", first, end - 1, scenario_.graph.log(log).name);
}

}  // namespace tidelock::sim

#include "hunt/outages.hpp"

#include <spdlog/spdlog.h>

#include "world/violation.hpp"

namespace tidelock::sim {

Outages::Outages(SimCluster& cluster, std::vector<Computer*> client_computers)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random()),
      usual_weather_(world_.weather()),
      client_computers_(std::move(client_computers)),
      longest_fault_(random_.any_scale(200ms, 8s)) {
  for (SimMachine& machine : cluster.machines()) {
    machine.on_failure = [this, &machine](const std::string& message) {
      spdlog::info("{} stops: {}", machine.computer().name(), message);
      check(message.starts_with("cannot write or sync"), "agent", "{}", message);
      restart_later(machine);
    };
  }
}

void Outages::calm_weather() {
  world_.weather() = usual_weather_;
  world_.weather().calm();
}

void Outages::end_all() {
  spdlog::warn("FAULTS END");
  calm_weather();
  raging_ = false;
  storm_.renew();
  if (std::exchange(full_disks_, 0) > 0) room_returned_at_ = world_.now();
  world_.fabric().heal_all();
  world_.etcd().heal_all();
  for (Computer& computer : world_.computers()) {
    computer.resume_all();
    computer.short_of_memory = false;
    computer.sickness = {};
    computer.drive().set_capacity(Drive::kAmpleBytes);
    computer.drive().fail_next_syncs(0);
  }
  for (SimMachine& machine : cluster_.machines()) restart_later(machine);
}

void Outages::send_away(SimMachine& machine) {
  spdlog::warn("AWAY {}", machine.computer().name());
  machine.computer().cut_power();
  gone_.insert(machine.computer().name());
}

void Outages::bring_back(SimMachine& machine) {
  gone_.erase(gone_.find(machine.computer().name()));
  restart_later(machine);
}

void Outages::in_a_while(Task undo) {
  if (never_undo_) return;
  const Duration delay =
      random_.chance(0.5) ? random_.any_scale(1ms, longest_fault_) : random_.between(1ms, longest_fault_);
  world_.after(delay, storm_.guard(std::move(undo)));
}

void Outages::restart_later(SimMachine& machine) {
  const Task restart = [this, &machine] {
    if (machine.running() || is_gone(machine.computer().name())) return;
    spdlog::warn("START {}", machine.computer().name());
    machine.start();
  };
  raging_ ? in_a_while(restart) : world_.after(10ms, restart);
}

// The coordinator gets more than its share.
SimMachine& Outages::victim() {
  for (SimMachine& machine : cluster_.machines()) {
    if (machine.computer().name() == cluster_.map().coordinator.name && random_.chance(0.15)) return machine;
  }
  return random_.pick(cluster_.machines());
}

Computer& Outages::any_computer() {
  return !never_undo_ && random_.chance(0.15) ? *random_.pick(client_computers_) : victim().computer();
}

std::string Outages::kill_agent() {
  SimMachine& machine = victim();
  machine.computer().kill_all();
  restart_later(machine);
  return machine.computer().name();
}

std::string Outages::cut_power() {
  SimMachine& machine = victim();
  machine.computer().cut_power();
  restart_later(machine);
  return machine.computer().name();
}

std::string Outages::pause_computer() {
  Computer& computer = any_computer();
  computer.pause_all();
  in_a_while([&computer] {
    spdlog::warn("RESUME {}", computer.name());
    computer.resume_all();
  });
  return computer.name();
}

std::string Outages::restart_everything() {
  for (SimMachine& machine : cluster_.machines()) {
    machine.computer().cut_power();
    restart_later(machine);
  }
  return "every machine, and " + stop_etcd();
}

std::string Outages::cut_path() {
  Computer& from = any_computer();
  Computer& to = any_computer();
  if (&from == &to) return {};
  const bool one_way = random_.chance(0.5);
  one_way ? world_.fabric().cut_one_way(from, to) : world_.fabric().cut(from, to);
  in_a_while([this, &from, &to] {
    spdlog::warn("HEAL {} and {}", from.name(), to.name());
    world_.fabric().heal(from, to);
  });
  return from.name() + (one_way ? " to " : " and ") + to.name();
}

std::string Outages::isolate() {
  Computer& computer = any_computer();
  world_.fabric().isolate(computer);
  const bool from_etcd = random_.chance(0.5);
  if (from_etcd) world_.etcd().set_reachable(computer, false);
  in_a_while([this, &computer] {
    spdlog::warn("HEAL {}", computer.name());
    world_.fabric().heal(computer);
    world_.etcd().set_reachable(computer, true);
  });
  return computer.name() + (from_etcd ? ", from etcd too" : "");
}

std::string Outages::deafen() {
  Computer& computer = victim().computer();
  world_.fabric().deafen(computer);
  in_a_while([this, &computer] {
    spdlog::warn("HEAL {}", computer.name());
    world_.fabric().heal(computer);
  });
  return computer.name();
}

std::string Outages::split() {
  std::vector<Computer*> sides[2];
  std::string what = "on one side";
  for (Computer& computer : world_.computers()) sides[random_.below(2)].push_back(&computer);
  for (const Computer* one : sides[0]) {
    for (const Computer* other : sides[1]) world_.fabric().cut(*one, *other);
    what += " " + one->name();
  }
  in_a_while([this] {
    spdlog::warn("HEAL all");
    world_.fabric().heal_all();
  });
  return what;
}

std::string Outages::reset_connections() {
  const std::uint64_t count = random_.any_scale(1, 32);
  for (std::uint64_t i = 0; i < count; ++i) world_.fabric().reset_random_connection();
  return std::to_string(count);
}

std::string Outages::slow_down() {
  static constexpr std::pair<const char*, Latency Weather::*> kParts[] = {
      {"the network", &Weather::network}, {"disks", &Weather::disk}, {"etcd", &Weather::etcd}};
  const auto& part = random_.pick(kParts);
  const Duration jitter = (world_.weather().*part.second).jitter = random_.any_scale(5ms, 500ms);
  in_a_while([this, &part] { world_.weather().*part.second = usual_weather_.*part.second; });
  return fmt::format("{} by {} ms", part.first, jitter / 1ms);
}

std::string Outages::sicken() {
  Computer& computer = victim().computer();
  Sickness& sickness = computer.sickness;
  const std::uint64_t part = random_.below(never_undo_ ? 5 : 7);
  if (part == 0) sickness.card_bytes_per_second = random_.any_scale(50 * kKiB, 2 * kMiB);
  if (part == 1) sickness.delay = random_.any_scale(5ms, 200ms);
  if (part == 2) sickness.loss = 0.05;
  if (part == 3) sickness.disk_step = random_.any_scale(5ms, 100ms);
  if (part == 4) sickness.slowdown = static_cast<double>(random_.between(2, 30));
  // A false suspicion, which makes a zombie: it is replaced while its nodes, heads and sources all go on.
  if (part >= 5) sickness.report_delay = random_.between(600ms, 3s);
  in_a_while([&computer] {
    spdlog::warn("CURE {}", computer.name());
    computer.sickness = {};
  });
  return fmt::format("the {} of {}",
                     std::array{"card", "delay", "losses", "disk", "cores", "reports", "reports"}.at(part),
                     computer.name());
}

std::string Outages::stutter() {
  Computer& computer = victim().computer();
  const Duration stands = random_.any_scale(20ms, 600ms);
  const auto over = std::make_shared<bool>();
  flap(computer, stands, random_.any_scale(stands / 10, stands), over);
  in_a_while([over] { *over = true; });
  return fmt::format("{}, for {} ms at a time", computer.name(), stands / 1ms);
}

void Outages::flap(Computer& computer, Duration stands, Duration runs, std::shared_ptr<bool> over) {
  if (*over) return;
  computer.pause_all();
  world_.after(stands, storm_.guard([&computer] { computer.resume_all(); }));
  world_.after(stands + runs, storm_.guard([=, this, &computer] { flap(computer, stands, runs, over); }));
}

std::string Outages::jump_clock() {
  Computer& computer = any_computer();
  const Duration jump = random_.any_scale(1ms, 24h);
  const Duration by = random_.chance(0.5) ? jump : -jump;
  computer.jump_unix_time(by);
  if (std::ranges::count(client_computers_, &computer) == 0) {
    const Duration error = clock_errors_[&computer] += by;
    most_ahead_ = std::max(most_ahead_, error);
    most_behind_ = std::max(most_behind_, -error);
  }
  return computer.name();
}

std::string Outages::stop_etcd() {
  world_.etcd().set_up(false);
  in_a_while([this] {
    spdlog::warn("START etcd");
    world_.etcd().set_up(true);
  });
  return "etcd";
}

std::string Outages::cut_from_etcd() {
  Computer& computer = any_computer();
  world_.etcd().set_reachable(computer, false);
  in_a_while([this, &computer] { world_.etcd().set_reachable(computer, true); });
  return computer.name();
}

std::string Outages::fill_disk() {
  Computer& computer = victim().computer();
  computer.drive().set_capacity(random_.chance(0.5) ? 0
                                                    : computer.drive().used_bytes() + random_.any_scale(1, 8 * kKiB));
  ++full_disks_;
  in_a_while([this, &computer] {
    --full_disks_;
    room_returned_at_ = world_.now();
    spdlog::warn("ROOM on {}", computer.name());
    computer.drive().set_capacity(Drive::kAmpleBytes);
  });
  return computer.name();
}

std::string Outages::fail_sync() {
  Computer& computer = victim().computer();
  computer.drive().fail_next_syncs(1);
  return computer.name();
}

}  // namespace tidelock::sim

#include "operators/amnesia.hpp"

#include "cluster/report.hpp"
#include "core/wire.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

bool has_had_a_run(const SimMachine& machine) {
  const Drive& drive = machine.computer().drive();
  return std::ranges::any_of(drive.paths(PlanFileName::kFolder), [&](const std::string& path) {
    const auto file = PlanFileName::parse(path.substr(path.find('/') + 1));
    return file && drive.durable(path) && file->is_established;
  });
}

}  // namespace

Amnesia::Amnesia(SimCluster& cluster, Outages& outages, Tally& tally)
    : cluster_(cluster), world_(cluster.world()), outages_(outages), tally_(tally) {
  world_.fabric().on_delivery = [this](const Process& from, const Process& to, Lane lane, const Message& message) {
    if (lane == Lane::control && message.type == Report::kType && !caught_up_.contains(from.id()) &&
        expect<Report>(message).has_caught_up)
      caught_up_.insert(from.id());
    if (lane != Lane::log || message.type != Acked::kType || !watches_.contains(&from)) return;
    if (follows_the_lost_records(cluster_.machine(from.computer().name()))) return;
    check(to.id() < watches_.at(&from).from_process, "suspended", "{} acknowledges before the recovery",
          from.computer().name());
  };
  look();
}

bool Amnesia::disk_knows_better(const SimMachine& machine) const {
  const Drive& drive = machine.computer().drive();
  return std::ranges::any_of(drive.paths(PlanFileName::kFolder), [&](const std::string& path) {
    const auto file = PlanFileName::parse(path.substr(path.find('/') + 1));
    return file && drive.durable(path) && cluster_.map().history.has_lost(file->version);
  });
}

bool Amnesia::knows_better(const SimMachine& machine) const {
  return disk_knows_better(machine) || follows_the_lost_records(machine);
}

// A coordinator that was left running has them still, and until it notices it may hand them on.
bool Amnesia::follows_the_lost_records(const SimMachine& machine) const {
  if (!machine.running()) return false;
  const History& history = cluster_.map().history;
  const Position known = machine.map().history.now();
  // One that has left service under other records may refuse to take up its roles again.
  return history.has_lost(known) || (machine.map().phase == Phase::suspended && !history.includes(known));
}

void Amnesia::restore(const Etcd::Image& image) {
  struck_at_ = world_.now();
  ++strikes_;
  struck_from_.push_back(cluster_.map().history.now());
  lasts_ = may_suspend_ = restoring_ = true;
  watches_.clear();
  first_process_ = world_.processes_started() + 1;
  if (strikes_ == 1) first_process_ever_ = first_process_;
  cluster_.restore_etcd(image);
  restoring_ = false;
  phase_ = cluster_.map().phase;
}

void Amnesia::mislead_with(const Etcd::Image& snapshot) {
  restore(snapshot);
  has_dupe_ = is_served_ = true;
}

std::string Amnesia::strike() {
  Random& random = world_.random();
  const bool empty = snapshots_.empty() || random.chance(0.3);
  const std::size_t age = empty ? 0 : random.any_scale(1, snapshots_.size());
  const double restarts = static_cast<double>(random.below(3)) / 2;
  restore(empty ? Etcd::Image{} : snapshots_[snapshots_.size() - age]);
  for (SimMachine& machine : cluster_.machines()) {
    if (!random.chance(restarts)) continue;
    machine.computer().cut_power();
    outages_.restart_later(machine);
  }
  hold_back_the_ignorant();
  return fmt::format("to sequence {}, restarting {:.0f}% of the agents", cluster_.map().sequence(), 100 * restarts);
}

// Two machines that have seen nothing since the snapshot are a cluster that cannot know of any other, so nothing can be
// promised of them. They stay off until one that does know has said so. A single one may do its worst.
void Amnesia::hold_back_the_ignorant() {
  has_dupe_ = false;
  if (std::ranges::none_of(cluster_.machines(), std::bind_front(&Amnesia::knows_better, this))) return;
  // Two that have never had a run would found another cluster between them, one strike after the other.
  const auto is_blank = [](const SimMachine& each) {
    return each.computer().drive().paths(PlanFileName::kFolder).empty();
  };
  const bool may_found = !cluster_.map().is_established && std::ranges::count_if(cluster_.machines(), is_blank) >= 2;
  for (SimMachine& machine : cluster_.machines()) {
    if (disk_knows_better(machine) || (!may_found && !std::exchange(has_dupe_, true))) continue;
    outages_.send_away(*held_back_.emplace_back(&machine));
  }
}

void Amnesia::on_new_map() {
  if (restoring_) return;
  const Phase phase = cluster_.map().phase;
  const Phase before = std::exchange(phase_, phase);
  if (phase == Phase::suspended && before != phase) ++tally_["suspensions"];
  const bool all_known = std::ranges::none_of(cluster_.machines(), std::bind_front(&Amnesia::knows_better, this));
  // A change that etcd lost may reach a machine that was paused only after the recovery.
  if (phase == Phase::suspended && !all_known &&
      std::ranges::any_of(struck_from_, std::bind_front(&History::has_lost, cluster_.map().history)))
    lasts_ = may_suspend_ = true;
  check(phase == Phase::normal || may_suspend_, "current", "a cluster whose etcd is current has left service");
  if (phase == Phase::recovering) watches_.clear();
  const auto note_wait = [&] { waits_for_a_disk_ += may_await_a_disk() && cluster_.map().doubts_heard_disks ? 1 : 0; };
  if (phase == Phase::normal) note_wait();
  if (phase != Phase::normal || before != Phase::recovering) return;
  const auto has_restarted = [&](const SimMachine& each) {
    const ClusterMap& map = cluster_.map();
    if (!each.running() && map.unheard.size() == 1 && map.unheard.contains(map.find_machine(each.computer().name())))
      return false;  // It is the one that may be waited for.
    return !each.running() || each.agent().id() >= first_process_ever_ || !caught_up_.contains(each.agent().id());
  };
  const auto restarted = std::ranges::count_if(cluster_.machines(), has_restarted);
  may_have_old_disks_ |= restarted > 0;
  note_wait();
  lasts_ = !all_known;  // The snapshot may have been of a recovery that was under way.
  // One that has merely yet to hear of the recovery has no cause.
  may_suspend_ = std::ranges::any_of(cluster_.machines(), [&](const SimMachine& each) {
    return disk_knows_better(each) || (each.running() && cluster_.map().history.has_lost(each.map().history.now()));
  });
  ++tally_[fmt::format("recoveries without {} of the disks", cluster_.map().unheard.size())];
}

bool Amnesia::have_all_caught_up() const {
  return std::ranges::all_of(cluster_.machines(), [&](const SimMachine& each) {
    return !each.running() || caught_up_.contains(each.agent().id());
  });
}

bool Amnesia::knows_all_orders() const {
  const ClusterMap& map = cluster_.map();
  // Records from while the cluster was forming may not even list a machine.
  const auto is_unlisted = [&](const SimMachine& machine) {
    return map.find_machine(machine.computer().name()) == kNoMachine && has_had_a_run(machine);
  };
  std::size_t unheard = map.unheard.size() + std::ranges::count_if(cluster_.machines(), is_unlisted);
  // The disk that has taken the place of one that was given up may have orders too, and is heard along with the last.
  if (unheard > 0) unheard += map.disks_missing_since(map.history.recovered_at) - map.unheard.size();
  // A write that etcd has lost may have been answered after the last look.
  if (std::ranges::any_of(cluster_.machines(), std::bind_front(&Amnesia::knows_better, this))) return false;
  const bool is_one_wiped =
      wiped_disk && wiped_at <= struck_at_ &&
      std::ranges::none_of(map.unheard, [&](const auto& each) { return each.second == *wiped_disk; });
  return !lasts_ && map.phase == Phase::normal && unheard < (disks_fill || is_one_wiped ? 1 : 2);
}

void Amnesia::look() {
  world_.after(20ms, [this] { look(); });
  if (world_.random().chance(0.1)) snapshots_.push_back(world_.etcd().snapshot());
  if (!lasts_) return;
  const bool anyone_knows = std::ranges::any_of(cluster_.machines(), std::bind_front(&Amnesia::knows_better, this));
  lasts_ = anyone_knows || phase_ != Phase::normal;
  // A snapshot may be of an empty etcd that had been suspended, and that does not yet say which cluster it is for.
  const bool lacks_id = !cluster_.map().is_established && cluster_.map().owners.empty() &&
                        std::ranges::any_of(cluster_.machines(), has_had_a_run);
  const bool has_said_so = phase_ == Phase::suspended && !lacks_id;
  for (SimMachine* machine : std::exchange(held_back_, {})) {
    // A plan that was being written may have outlived the power cut, and then this may be the only one that knows.
    const bool stays_off = anyone_knows && !has_said_so && !disk_knows_better(*machine);
    stays_off ? held_back_.push_back(machine) : outages_.bring_back(*machine);
  }
  is_served_ &= lasts_;
  if (!lasts_) return watches_.clear();
  for (const SimMachine& machine : cluster_.machines()) {
    if (machine.running() && phase_ != Phase::recovering) watch(machine);
  }
}

// One that was left running goes on until it next hears from etcd, which is safe, since its own map is not old.
void Amnesia::watch(const SimMachine& machine) {
  if (follows_the_lost_records(machine)) {
    first_process_ = std::max(first_process_, machine.agent().id() + 1);  // It is as one that was left running.
    return void(watches_.erase(&machine.agent()));
  }
  const bool is_new = machine.agent().id() >= first_process_ && disk_knows_better(machine);
  const bool is_told = machine.map().phase == Phase::suspended && machine.map().history == cluster_.map().history;
  if (!is_new && !is_told) return;
  const std::vector<std::string> files = machine.computer().drive().paths("runs/");
  const Watch fresh{is_new ? 0 : world_.processes_started() + 1, files};
  const auto [entry, began] = watches_.try_emplace(&machine.agent(), fresh);
  tally_["agents watched until a recovery"] += began ? 1 : 0;
  for (const std::string& file : entry->second.files) {
    check(std::ranges::binary_search(files, file), "suspended", "{} deletes {} before the recovery",
          machine.computer().name(), file);
  }
}

}  // namespace tidelock::sim

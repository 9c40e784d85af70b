#include "confined/trial.hpp"

#include "coordinator/nodes/survivors.hpp"
#include "graph/graph_file.hpp"
#include "hunt/clients.hpp"
#include "hunt/random_graph.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

constexpr double kRate = 50;
constexpr int kEpisodes = 4;
constexpr Duration kTimeToRecover = 3s;  // Until then a new cell has too little history to be sure of staying.
constexpr Duration kEpisode = 5s;

class ConfinedTrial {
 public:
  ConfinedTrial(World& world, Tally& tally) : world_(world), random_(world.random()), tally_(tally), cluster_(world) {}
  ~ConfinedTrial() {
    for (Computer& computer : world_.computers()) computer.kill_all();
  }

  void run() {
    set_up();
    cluster_.on_new_plan = [this](const Plan& before) {
      narrate(cluster_.map(), before, plan());
      if (plan().generation != before.generation) judge_generation();
    };
    check(cluster_.submit(scenario_.graph, scenario_.options).has_value(), "finishes", "the graph was never taken");
    world_.run_for(kEpisode);
    for (int episode = 1; episode < kEpisodes; ++episode) strike_and_mend();
    random_.chance(0.3) ? dwindle() : strike_and_mend();
    const bool finishes = world_.run_until([&] { return clients_->finished(); }, world_.now() + 60s);
    check(finishes, "finishes", "the outputs were not read to their ends");
  }

 private:
  const Plan& plan() const { return cluster_.plan(); }

  void set_up() {
    world_.weather() = {};
    const std::uint64_t racks = random_.between(4, 6);
    scenario_.racks.resize(racks);
    scenario_.storm = kEpisode * (kEpisodes + 2);
    scenario_.options = {.rounds = static_cast<Round>(kRate * to_seconds(scenario_.storm)),
                         .clock = {random_.chance(0.5) ? Pacing::elastic : Pacing::greedy, kRate},
                         .machines = static_cast<std::uint32_t>(random_.between(6, 2 * racks))};
    scenario_.graph =
        parse_graph(draw_wide_graph(random_, scenario_.options.machines), "hunt.toml", cluster_.workload().catalog);
    for (std::uint32_t i = 0; i < scenario_.options.machines; ++i) {
      scenario_.racks[i % racks] |= 1U << i;
      AgentConfig config{.cores = 4};
      config.rack = scenario_.rack_name(i);
      cluster_.add_machines(1, config);
    }
    spdlog::info("{}", scenario_.describe());
    referee_.emplace(cluster_, scenario_);
    clients_.emplace(cluster_, scenario_, *referee_);
  }

  void strike_and_mend() {
    const Time end = world_.now() + kEpisode;
    const Generation before = plan().generation;
    random_.chance(0.6) ? lose_machines() : strike_mildly();
    if (random_.chance(0.5)) {
      world_.run_until([&] { return plan().generation > before; }, world_.now() + 1s);
      world_.run_for(random_.any_scale(100us, 200ms));
      strike_mildly();
    }
    world_.run_for(2s);
    for (SimMachine* machine : struck_) {
      machine->computer().resume_all();
      world_.fabric().heal(machine->computer());
      machine->start();
      set_standing(*machine, Standing::in_service);
    }
    world_.run_for(end - world_.now());
    struck_.clear();
  }

  // So that cells pile up on those that are left.
  void dwindle() {
    constexpr std::size_t kLeft = 3;
    for (std::size_t i = kLeft; i < cluster_.machines().size(); ++i) {
      drain(cluster_.machines()[i]);
      world_.run_for(kEpisode / cluster_.machines().size());
    }
  }

  // One, or its whole rack.
  void lose_machines() {
    const std::size_t first = random_.below(cluster_.machines().size());
    const Machines lost = random_.chance(0.5) ? scenario_.racks[first % scenario_.racks.size()] : 1U << first;
    const std::uint64_t how = random_.below(4);
    for (std::size_t i = 0; i < cluster_.machines().size(); ++i) {
      if ((lost >> i & 1) == 0) continue;
      Computer& computer = struck_.emplace_back(&cluster_.machines()[i])->computer();
      spdlog::warn("FAULT {} {}", std::array{"kill", "freeze", "switch off", "cut off"}[how], computer.name());
      if (how == 0) computer.kill_all();
      if (how == 1) computer.pause_all();
      if (how == 2) computer.cut_power();
      if (how == 3) world_.fabric().isolate(computer);
    }
  }

  // No snapshot is lost.
  void strike_mildly() {
    const auto node = static_cast<NodeId>(random_.below(cells_.size()));
    SimMachine& machine = machine_of(cells_[node]);
    if (random_.chance(0.5)) {
      drain(machine);
    } else if (Process* process = machine.node_process(node)) {
      spdlog::warn("FAULT kill {}", process->name());
      killed_in_.insert(cells_[node]);
      process->kill();
    }
  }

  void drain(SimMachine& machine) {
    spdlog::warn("FAULT drain {}", machine.computer().name());
    set_standing(*struck_.emplace_back(&machine), Standing::drained);
  }
  void set_standing(const SimMachine& machine, Standing standing) {
    clients_->request({.verb = Verb::set_standing, .machine = machine.computer().name(), .standing = standing});
  }
  SimMachine& machine_of(CellId cell) { return cluster_.machine(plan().machines[cell.machine].name); }

  void judge_generation() {
    referee_->note_generation();
    began_at_[plan().generation] = world_.now();
    for (NodeId node = 0; node < cells_.size(); ++node) {
      check(!plan().starts_anew(node) || may_go_back(cells_[node]), "confined", "{} went back, though {} is sound",
            scenario_.graph.nodes[node].name, plan().machines[cells_[node].machine].name);
    }
    cells_.clear();
    for (NodeId node = 0; node < plan().placement.size(); ++node) cells_.push_back(plan().cell_with(node));
    for (MachineId id = 0; id < plan().machines.size(); ++id) {
      const std::set<Generation> cells = cells_on(id);
      check(cells.size() <= kMostCells, "confined", "{} has {} cells", plan().machines[id].name, cells.size());
      if (cells.contains(plan().generation)) ++tally_[fmt::format("cells that began beside {}", cells.size() - 1)];
    }
  }

  std::set<Generation> cells_on(MachineId id) const {
    std::set<Generation> cells;
    for (const CellId cell : cells_) {
      if (cell.machine == id) cells.insert(cell.began);
    }
    return cells;
  }

  bool may_go_back(CellId cell) {
    if (killed_in_.contains(cell) || std::ranges::count(struck_, &machine_of(cell)) > 0) return true;
    if (cell.began > 1 && world_.now() - began_at_.at(cell.began) < kTimeToRecover) return true;
    const std::set<Generation> beside = cells_on(cell.machine);
    if (beside.size() == kMostCells && cell.began != *beside.begin()) return true;
    for (NodeId node = 0; node < cells_.size(); ++node) {
      const MachineId now = plan().placement[node];
      if (cells_[node] == cell && now != cell.machine && now == plan().home[node]) return true;
    }
    return false;
  }

  World& world_;
  Random& random_;
  Tally& tally_;
  SimCluster cluster_;
  Scenario scenario_;
  std::optional<Referee> referee_;
  std::optional<Clients> clients_;
  std::vector<CellId> cells_;  // By node, as the generation began.
  std::map<Generation, Time> began_at_;
  std::vector<SimMachine*> struck_;  // In this episode.
  std::set<CellId> killed_in_;
};

}  // namespace

Verdict run_confined_trial(std::uint64_t seed, Tally& tally, bool verbose) {
  return verdict_on<ConfinedTrial>(seed, tally, verbose);
}

}  // namespace tidelock::sim

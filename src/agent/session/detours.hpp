// The way to machines that lie beyond a partition, and have logs or snapshots that the others need. It leads through
// the coordinator's machine, which reaches both sides. See coordinator/health/partitions.hpp.
#pragma once

#include "cluster/cluster_map.hpp"
#include "core/sessions.hpp"

namespace tidelock {

// Opens one, on an agent's checkpoint lane. All that follows is passed on, in both directions.
struct AskDetour {
  static constexpr std::uint8_t kType = 201;
  RunId run = 0;  // Of no use, but every first message on that lane has one.
  Incarnation to = 0;
  MachineId target = kNoMachine;
  bool is_for_logs = false;  // Or else for snapshots.
  TL_FIELDS(run, to, target, is_for_logs)
};

class Detours final : public Network {
 public:
  Detours(Network& network, const ClusterRecord& cluster, Incarnation self)
      : network_(network), cluster_(cluster), self_(self) {}

  void follow(std::vector<MachineId> beyond) { beyond_ = std::move(beyond); }
  void adopt(ConnectionPtr connection, const AskDetour& asked);

  ConnectionPtr dial(const Address& address, Lane lane) override;
  ConnectionPtr dial_wide(const Address& address, Lane lane) override;
  void serve(Lane lane, std::function<void(ConnectionPtr)> accept) override { network_.serve(lane, std::move(accept)); }

 private:
  struct Passage {
    ConnectionPtr connection;
    ConnectionPtr onward;
  };

  ConnectionPtr detour_to(const Address& address, Lane lane);  // Null if none is needed.
  void pass_on(Passage& passage, Connection& from, Connection& to);

  Network& network_;
  const ClusterRecord& cluster_;
  Incarnation self_;
  std::vector<MachineId> beyond_;
  Sessions<Passage> passages_;
};

}  // namespace tidelock

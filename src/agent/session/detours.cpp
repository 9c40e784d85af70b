#include "agent/session/detours.hpp"

#include "core/wire.hpp"

namespace tidelock {

ConnectionPtr Detours::dial(const Address& address, Lane lane) {
  ConnectionPtr detour = detour_to(address, lane);
  return detour ? std::move(detour) : network_.dial(address, lane);
}

ConnectionPtr Detours::dial_wide(const Address& address, Lane lane) {
  ConnectionPtr detour = detour_to(address, lane);
  return detour ? std::move(detour) : network_.dial_wide(address, lane);
}

ConnectionPtr Detours::detour_to(const Address& address, Lane lane) {
  if (beyond_.empty() || (lane != Lane::log && lane != Lane::checkpoint)) return nullptr;
  const std::vector<Machine>& machines = cluster_.machines;
  const auto target =
      std::ranges::find_if(machines, [&](const Machine& machine) { return machine.up && machine.address == address; });
  if (target == machines.end() || target->incarnation == self_) return nullptr;
  const auto is_an_end = [&](Incarnation agent) { return agent == self_ || agent == target->incarnation; };
  const auto is_beyond = [&](MachineId id) { return id < machines.size() && is_an_end(machines[id].incarnation); };
  if (is_an_end(cluster_.coordinator.incarnation) || std::ranges::none_of(beyond_, is_beyond)) return nullptr;
  ConnectionPtr connection = network_.dial(cluster_.coordinator.address, Lane::checkpoint);
  send(*connection, AskDetour{.to = cluster_.coordinator.incarnation,
                              .target = static_cast<MachineId>(target - machines.begin()),
                              .is_for_logs = lane == Lane::log});
  return connection;
}

// The target takes what comes for this agent's own words, so a read-only key gets no detour.
void Detours::adopt(ConnectionPtr connection, const AskDetour& asked) {
  if (!connection->may_write() || asked.target >= cluster_.machines.size()) return;
  Passage& passage = passages_.add(std::move(connection));
  passage.onward =
      network_.dial(cluster_.machines[asked.target].address, asked.is_for_logs ? Lane::log : Lane::checkpoint);
  passage.onward->on_close = [this, &passage](const std::string&) { passages_.close(passage); };
  pass_on(passage, *passage.connection, *passage.onward);
  pass_on(passage, *passage.onward, *passage.connection);
}

void Detours::pass_on(Passage& passage, Connection& from, Connection& to) {
  from.on_message = [this, &passage, &to](const Message& message) {
    if (to.queued_bytes() > kMaxMessageBytes) return passages_.close(passage);
    to.send(message.type, message.head, {message.body});
  };
}

}  // namespace tidelock

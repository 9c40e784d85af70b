#include "agent/session/vigil.hpp"

#include <spdlog/spdlog.h>

#include "cluster/records.hpp"
#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kPollPeriod = 250ms;
constexpr std::uint64_t kPollsPerFullRead = 40;  // After a restore, the same revision may have another record.
}  // namespace

Vigil::Vigil(Loop& loop, Network& network, Store& store, std::string machine, std::uint8_t wire_version, Task done)
    : loop_(loop),
      network_(network),
      store_(store),
      machine_(std::move(machine)),
      wire_version_(wire_version),
      done_(std::move(done)) {
  network.serve(Lane::control, [this](ConnectionPtr connection) {
    Caller& caller = callers_.add(std::move(connection));
    caller.connection->on_message = [this, &caller](const Message& message) {
      message.type == AskReady::kType ? answer(caller, expect<AskReady>(message)) : callers_.close(caller);
    };
  });
  poll();
}

Vigil::~Vigil() { network_.serve(Lane::control, nullptr); }

void Vigil::answer(Caller& caller, const AskReady& asked) {
  if (!is_barred() || asked.machine != machine_ || asked.record != record_) return callers_.close(caller);
  send(*caller.connection, asked);
}

void Vigil::poll() {
  const Revision known = ++polls_ % kPollsPerFullRead == 0 ? kAbsent : revision_;
  store_.get(kClusterKey, known, life_.guard([this, known](const std::optional<Stored>& stored) {
    if (stored && (stored->revision != known || known == kAbsent)) {
      const ClusterRecord record = stored->revision == kAbsent ? ClusterRecord{} : decode_record(stored->value);
      const std::string reason = why_barred(record, wire_version_);
      if (reason.empty()) return std::exchange(done_, nullptr)();
      if (std::exchange(reason_, reason) != reason) spdlog::warn("this agent waits: {}", reason);
      revision_ = stored->revision;
      record_ = record.history.now();
    }
    loop_.after(kPollPeriod, life_.guard([this] { poll(); }));
  }));
}

}  // namespace tidelock

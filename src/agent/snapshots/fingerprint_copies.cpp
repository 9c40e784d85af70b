#include "agent/snapshots/fingerprint_copies.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kKeepers = 2;
constexpr std::size_t kKeptStretches = 3;  // The records of earlier ones have been copied by then.
constexpr Duration kTendPeriod = 100ms;
constexpr std::size_t kSumBytes = sizeof(std::uint32_t);

}  // namespace

void RecentFingerprints::add(StretchId stretch, Round first, ByteView sums) {
  Piece& piece = pieces_[stretch];
  if (piece.rounds().end != first) piece = {first};
  const std::size_t before = piece.sums.size();
  piece.sums.resize(before + sums.size() / kSumBytes);
  std::ranges::copy(sums, std::as_writable_bytes(std::span(piece.sums).subspan(before)).begin());
  if (pieces_.size() > kKeptStretches) pieces_.erase(pieces_.begin());
}

FingerprintSender::FingerprintSender(Loop& loop, Network& network, const Plan& plan, MachineId self, Subject subject)
    : network_(network),
      plan_(plan),
      self_(self),
      subject_(subject),
      heading_{.run = plan.run, .era = plan.fenced_at, .cell = plan.generation, .node = subject.node},
      tender_(loop, kTendPeriod, [this] { tend(); }) {
  tend();
}

// Sealed rounds were made by earlier cells, and this one's are no evidence of those. While the tail's machines are
// away, or have restarted and may have lost it, any round may turn out to be such a one.
void FingerprintSender::send(Rounds rounds) {
  const Tail& tail = plan_.logs[subject_.log].tail;
  const auto has_stayed = [&](const Member& member) {
    return plan_.machines[member.machine].up && plan_.member(member.machine) == member;
  };
  if (std::ranges::none_of(tail.ensemble.members, has_stayed)) return;
  for (rounds.first = std::max(rounds.first, tail.first); !rounds.empty();) {
    const StretchId stretch = subject_.stretches.containing(rounds.first);
    const Round end = std::min(rounds.end, subject_.stretches.end_of(stretch));
    const std::vector<std::uint32_t> sums = subject_.ring.last_of({rounds.first, end});
    rounds.first = end;
    if (sums.empty()) continue;
    const Buffer bytes = Buffer::copy_of(std::as_bytes(std::span(sums)));
    sent_.add(stretch, end - sums.size(), bytes.view());
    for (const auto& [keeper, connection] : keepers_) send_to(keeper, stretch, end - sums.size(), bytes);
  }
}

void FingerprintSender::send_to(Incarnation keeper, StretchId stretch, Round first, const Buffer& sums) {
  std::tie(heading_.to, heading_.stretch, heading_.first) = std::tie(keeper, stretch, first);
  tidelock::send(*keepers_.at(keeper), heading_, {sums});
}

// Those that are the least likely to fail with the log's members, or with this machine.
std::vector<MachineId> FingerprintSender::choose_keepers() const {
  const Ensemble& ensemble = plan_.logs[subject_.log].tail.ensemble;
  const std::string& rack = plan_.machines[self_].rack;
  std::vector<std::tuple<bool, bool, std::size_t>> ranking;
  const auto after = [&](std::size_t steps) { return static_cast<MachineId>((self_ + steps) % plan_.machines.size()); };
  for (std::size_t steps = 1; steps < plan_.machines.size(); ++steps) {
    const Machine& machine = plan_.machines[after(steps)];
    if (machine.up && machine.cores > 0)
      ranking.emplace_back(ensemble.includes(after(steps)), !rack.empty() && machine.rack == rack, steps);
  }
  const std::size_t count = std::min(kKeepers, ranking.size());
  std::ranges::partial_sort(ranking, ranking.begin() + std::ptrdiff_t(count));
  std::vector<MachineId> keepers(count);
  for (std::size_t i = 0; i < count; ++i) keepers[i] = after(std::get<2>(ranking[i]));
  return keepers;
}

void FingerprintSender::tend() {
  auto before = std::exchange(keepers_, {});
  for (const MachineId id : choose_keepers()) {
    const Incarnation keeper = plan_.machines[id].incarnation;
    ConnectionPtr& connection = keepers_[keeper] = std::move(before[keeper]);
    if (connection && connection->queued_bytes() < kMaxMessageBytes) continue;
    connection = network_.dial(plan_.machines[id].address, Lane::checkpoint);
    connection->on_message = [](const Message&) { well_formed(false, "an answer to nothing"); };
    connection->on_close = [this, keeper](const std::string&) { keepers_.erase(Incarnation{keeper}); };
    for (const auto& [stretch, piece] : sent_.pieces())
      send_to(keeper, stretch, piece.first, Buffer::copy_of(std::as_bytes(std::span(piece.sums))));
  }
}

FingerprintKeeper::FingerprintKeeper(const Plan& plan, StretchStore& store) : plan_(plan), store_(store) {
  sessions_.on_close = [this](const Session& session) { write(session.heading, session.kept); };
}

void FingerprintKeeper::adopt(ConnectionPtr connection, const Message& first) {
  const auto heading = expect<KeepFingerprints>(first);
  if (is_over(heading)) return;
  Session& session = sessions_.add(std::move(connection));
  session.heading = heading;
  const auto receive = [&session](const Message& message) {
    well_formed(session.connection->may_write(), "fingerprints under a read-only key");
    well_formed(message.body.size() % kSumBytes == 0, "part of a fingerprint");
    const auto piece = expect<KeepFingerprints>(message);
    session.kept.add(piece.stretch, piece.first, message.body.view());
  };
  session.connection->on_message = receive;
  receive(first);
}

bool FingerprintKeeper::is_over(const KeepFingerprints& heading) const {
  if (heading.era != plan_.fenced_at || heading.node >= plan_.placement.size()) return true;
  return heading.cell <= plan_.generation && (!plan_.computes() || plan_.cell_with(heading.node).began != heading.cell);
}

// A machine that loses its power closes no connection.
void FingerprintKeeper::follow_plan() {
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    const Session& session = entry++->second;
    if (!is_over(session.heading)) continue;
    write(session.heading, session.kept);
    sessions_.close(session);
  }
}

void FingerprintKeeper::forget() { forgotten_ = {plan_.fenced_at, plan_.generation}; }

void FingerprintKeeper::write_all() {
  for (const auto& [id, session] : sessions_) write(session.heading, session.kept);
}

void FingerprintKeeper::write(const KeepFingerprints& heading, const RecentFingerprints& fingerprints) {
  if (std::pair(heading.era, heading.cell) <= forgotten_) return;
  const NodeId node = heading.node;
  for (const auto& [stretch, piece] : fingerprints.pieces()) {
    if (store_.has(stretch, node) || partial_records({stretch, stretch + 1}).empty()) continue;
    const std::vector<std::byte> bytes = begin_record(piece.rounds(), piece.sums);
    store_.add({make_record(partial_record(stretch, checksum(bytes)), node, bytes)});
  }
}

}  // namespace tidelock

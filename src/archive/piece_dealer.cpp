#include "archive/piece_dealer.hpp"

namespace tidelock::archive {
namespace {
constexpr Duration kLeastPatience = 3s;
constexpr int kPatience = 3;  // Times the usual.
}  // namespace

PieceDealer::PieceDealer(Workers& workers, const Plan& run, const std::vector<Piece>& pieces,
                         const std::set<std::size_t>& wanted)
    : workers_(workers), pieces_(pieces), waiting_(wanted), ticker_(workers.loop(), 100ms, [this] { deal(); }) {
  for (const std::size_t piece : wanted) {
    if (!pieces[piece].log) continue;
    const LogLayout& log = run.logs.at(*pieces[piece].log);
    const Round first = pieces[piece].first;
    if (!log.keeps({first, first + 1})) continue;
    for (const Holder& holder : log.segment_of(first).holders) held_by_[holder.machine].push_back(piece);
  }
  workers.on_change = [this](Worker& worker) { on_change(worker); };
  workers.on_message = [this](Worker& worker, const Message& message) { receive(worker, message); };
}

void PieceDealer::deal() {
  for (Worker& worker : workers_.all()) deal_to(worker);
}

void PieceDealer::deal_to(Worker& worker) {
  if (worker.state != Workers::State::ready || loans_.contains(&worker)) return;
  std::optional<Loan> loan = waiting_.empty() ? take_overdue() : take_waiting(worker);
  if (!loan) return;
  loan->since = workers_.loop().now();
  loans_[&worker] = *loan;
  send(*worker.connection, WritePiece{pieces_[loan->piece]});
}

std::optional<PieceDealer::Loan> PieceDealer::take_waiting(const Worker& worker) {
  if (worker.is_here() && machines_get_on()) return std::nullopt;
  for (auto& held = held_by_[worker.machine]; !held.empty(); held.pop_front()) {
    if (waiting_.erase(held.front()) > 0) return Loan{held.front()};
  }
  return Loan{waiting_.extract(waiting_.begin()).value()};
}

std::optional<PieceDealer::Loan> PieceDealer::take_overdue() {
  for (auto& [worker, loan] : loans_) {
    if (is_overdue(loan) && !std::exchange(loan.is_shared, true)) return Loan{loan.piece, {}, 2 * loan.patience};
  }
  return std::nullopt;
}

bool PieceDealer::is_overdue(const Loan& loan) const {
  return workers_.loop().now() - loan.since > loan.patience * std::max(kLeastPatience, kPatience * usual_);
}

bool PieceDealer::machines_get_on() const {
  return std::ranges::any_of(workers_.all(), [&](Worker& worker) {
    const auto loan = loans_.find(&worker);
    return !worker.is_here() && workers_.is_expected(worker) && (loan == loans_.end() || !is_overdue(loan->second));
  });
}

void PieceDealer::on_change(Worker& worker) {
  if (worker.state == Workers::State::ready) return deal_to(worker);
  const auto lost = loans_.extract(&worker);
  if (!lost) return;
  bool is_with_another = false;
  for (auto& [other, loan] : loans_) {
    if (loan.piece == lost.mapped().piece) is_with_another = true, loan.is_shared = false;
  }
  if (!is_with_another) waiting_.insert(lost.mapped().piece);
}

void PieceDealer::receive(Worker& worker, const Message& message) {
  const Written written = expect<PieceWritten>(message).written;
  const auto loan = loans_.extract(&worker);
  well_formed(!loan.empty(), "a piece that nobody asked for");
  const std::size_t piece = loan.mapped().piece;
  usual_ = std::max(usual_ - usual_ / 16, workers_.loop().now() - loan.mapped().since);
  for (auto other = loans_.begin(); other != loans_.end();) {
    const auto same = other++;
    if (same->second.piece == piece) workers_.replace(*loans_.extract(same).key());
  }
  on_written(piece, written, worker.machine);
  deal_to(worker);
}

}  // namespace tidelock::archive

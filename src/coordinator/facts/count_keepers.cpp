#include "coordinator/facts/count_keepers.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kKeepers = 3;
constexpr std::size_t kEnough = 2;
constexpr Duration kPatience = 1s;  // An operator needs status most when the disks are in trouble.
constexpr Duration kResendPause = 200ms;
}  // namespace

// Always the first that will do, one to a rack, since whoever has kept all the peaks goes on reporting them.
void CountKeepers::update(const Plan& plan, const RunReports& reports) {
  std::map<MachineId, Keeper> keepers;
  std::vector<MachineId> chosen;
  for (MachineId id = 0; id < plan.machines.size() && keepers.size() < kKeepers; ++id) {
    const RunReport* report = reports.latest(id);
    if (report == nullptr || !reports.takes_work(id) || !reports.can_write(id)) continue;
    if (reports.racks().beside(id, chosen) > 0) continue;
    chosen.push_back(id);
    Keeper& keeper = keepers[id] = keepers_.contains(id) ? keepers_.at(id) : Keeper{};
    keeper.kept =
        report->counts_kept >= first_serial_ && report->counts_kept <= counts_.serial ? report->counts_kept : 0;
  }
  keepers_ = std::move(keepers);
  is_at_rest_ = !plan.computes() && reports.saves(plan.version.sequence).enough();
  release();
}

void CountKeepers::advance() {
  if (counts_.serial == 0) counts_.serial = first_serial_ = loop_.random() / 2 + 1;
  ++counts_.serial;
}

void CountKeepers::note_processes(const Plan& plan, const Progress& progress) {
  if (progress.processes == counts_.processes || (is_at_rest_ && progress.processes == plan.processes)) return;
  counts_.processes = progress.processes;
  advance();
}

void CountKeepers::note_peaks(const Plan& plan, const Peaks& peaks) {
  if ((is_at_rest_ && peaks == plan.peaks) || !counts_.peaks.raise_to(peaks)) return;
  advance();
  peaks_serial_ = counts_.serial;
}

void CountKeepers::note_ends(const Plan& plan, const Progress& progress) {
  std::map<LogId, ShownEnd> ends;
  for (LogId log = 0; log < std::min(plan.logs.size(), progress.logs.size()); ++log) {
    const LogLayout& layout = plan.logs[log];
    ShownEnd end{layout.tail.epoch, progress.shown_end(layout, log), progress.logs[log].flagged};
    const bool is_in_plan = end.round <= layout.tail.first && (is_at_rest_ || end.round == 0);
    if (layout.borrowed || is_in_plan) continue;
    if (!layout.abandoned.empty() && end.round > progress.committed(log))
      end.epoch = std::ranges::max_element(layout.abandoned, {}, &Abandoned::ceiling)->epoch;
    ends[log] = end;
  }
  if (std::exchange(counts_.ends, std::move(ends)) != counts_.ends && !counts_.ends.empty()) advance();
}

bool CountKeepers::is_kept(std::uint64_t serial) const {
  const std::size_t done =
      std::ranges::count_if(keepers_, [&](const auto& keeper) { return keeper.second.kept >= serial; });
  return done >= std::min(kEnough, keepers_.size());
}

void CountKeepers::await(Task done) {
  waiters_.push_back({counts_.serial, loop_.now(), std::move(done)});
  release();
}

void CountKeepers::release() {
  while (!waiters_.empty() && (is_kept(waiters_.front().serial) || loop_.now() - waiters_.front().since > kPatience)) {
    const Task done = std::move(waiters_.front().done);
    waiters_.pop_front();
    done();
  }
}

bool CountKeepers::has_order_for(MachineId id) const {
  const auto found = keepers_.find(id);
  if (found == keepers_.end()) return false;
  const Keeper& keeper = found->second;
  return keeper.kept < counts_.serial && (keeper.sent < counts_.serial || loop_.now() - keeper.sent_at > kResendPause);
}

std::vector<MachineId> CountKeepers::with_orders() const {
  std::vector<MachineId> ids;
  for (const auto& [id, keeper] : keepers_) {
    if (has_order_for(id)) ids.push_back(id);
  }
  return ids;
}

std::optional<ShownCounts> CountKeepers::take_order_for(MachineId id) {
  if (!has_order_for(id)) return std::nullopt;
  Keeper& keeper = keepers_.at(id);
  keeper.sent = counts_.serial;
  keeper.sent_at = loop_.now();
  return ShownCounts{counts_.serial, keeper.kept < peaks_serial_ ? counts_.peaks : Peaks{}, counts_.processes,
                     counts_.ends};
}

}  // namespace tidelock

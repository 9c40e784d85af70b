#include "coordinator/seal.hpp"

namespace tidelock {
namespace {

// The last rounds to be acknowledged have no later record to vouch for them. If every surviving disk had such a round
// whole, it may have been acknowledged, so its decay is a loss to report and not a torn tail to drop.
Round end_of_decay(const Tail& tail, const std::array<TailHolder, 2>& pair, Round from, const RoundSet& sound) {
  Round written_end = kForever;
  for (const TailHolder& holder : pair) {
    if (holder.holding == nullptr || !holder.same_disk) continue;
    RoundSet written = *holder.holding->copy_of(tail.epoch);
    written.add(holder.holding->decayed);
    written_end = std::min(written_end, written.reach(from));
  }
  return written_end == kForever ? from : std::max(from, sound.missing({from, written_end}).end());
}

}  // namespace

std::optional<Rounds> choose_end(const LogLayout& log, const std::array<TailHolder, 2>& pair, Round committed,
                                 bool forced) {
  const Tail& tail = log.tail;
  committed = std::max(committed, tail.first);
  int answers = 0;
  int trusted = 0;
  bool a_disk_survives = false;
  Round trusted_end = kForever;
  RoundSet on_either;
  Round accounted_end = std::max({tail.first, log.trimmed, log.lost.end()});
  for (const auto& [holding, same_process, same_disk] : pair) {
    if (holding == nullptr) continue;
    ++answers;
    a_disk_survives |= same_disk;
    committed = std::max(committed, holding->committed);
    on_either.add(*holding->copy_of(tail.epoch));
    accounted_end = std::max({accounted_end, on_either.end(), holding->decayed.end()});
    if (!same_process) continue;
    ++trusted;
    trusted_end = std::min(trusted_end, holding->synced_end);
  }
  if (trusted == 2) return Rounds{trusted_end, trusted_end};
  if (trusted == 1 && answers == 1) {
    const Round end = std::max(committed, trusted_end);
    const Round sound_end = std::min(end, on_either.reach(committed));
    // A round that has been damaged since cannot be copied. The head knows that it never acknowledged it, but the
    // backup cannot tell.
    const bool is_head = pair[0].holding != nullptr;
    return sound_end == end || is_head || forced ? std::optional(Rounds{committed, sound_end}) : std::nullopt;
  }
  if (!forced && (answers < 2 || !a_disk_survives)) return std::nullopt;
  if (!forced && trusted == 0 && accounted_end < committed) return std::nullopt;

  committed = std::max(committed, end_of_decay(tail, pair, committed, on_either));
  // Below `committed`, a round that is missing was damaged, and is mended or reported. Above it, a round that neither
  // has was torn, and so was never acknowledged.
  Rounds copy{committed, std::max(committed, std::min(trusted_end, on_either.reach(committed)))};
  if (answers == 2) {
    const auto reach = [&](const TailHolder& holder) { return holder.holding->copy_of(tail.epoch)->reach(committed); };
    copy.first = std::min({copy.end, reach(pair[0]), reach(pair[1])});
  }
  return copy;
}

}  // namespace tidelock

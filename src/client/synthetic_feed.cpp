#include "client/synthetic_feed.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kAllWindowsBytes = 512 * kMiB;
}  // namespace

SyntheticFeed::SyntheticFeed(ClusterView& view, LogId log, FeedSource source, Round end)
    : view_(view),
      log_(log),
      source_(std::move(source)),
      end_(end),
      frame_bytes_(view.plan().logs[log].frame_bytes),
      reader_(view.access(), log),
      read_(view.plan().logs[log].trimmed),
      ticker_(view.loop(), view.plan().options.clock.rate > 0 ? 2ms : 100ms, [this] { send_more(); }) {
  find_end();
}

void SyntheticFeed::find_end() {
  reader_.ask_end([this](std::optional<LogReader::End> end) {
    if (!end) {
      view_.hurry();
      return view_.loop().after(20ms, life_.guard([this] { find_end(); }));
    }
    const std::size_t window = std::clamp(kAllWindowsBytes / view_.plan().logs.size(), 2 * kMiB, 16 * kMiB);
    client_ = std::make_unique<FeedClient>(view_, log_, end->committed, window);
    client_->on_refused = [](const Refused& refused) { throw Failure(explain(refused)); };
    client_->on_acked = [this](const Acked& acked) {
      read_ = std::max(read_, acked.read);
      if (view_.plan().options.clock.rate == 0 || allowed() > client_->end() + client_->room()) send_more();
    };
    send_more();
  });
}

Round SyntheticFeed::allowed() {
  const Plan& plan = view_.plan();
  // An archive's input is all to be logged, though no node is left to read it.
  if (plan.options.replay && plan.state == RunState::done) return std::min(end_, plan.options.rounds);
  if (plan.options.clock.rate > 0 && plan.origin_unix_ns == 0) view_.hurry();
  const Time now = view_.loop().now();
  if (std::exchange(origin_unix_ns_, plan.origin_unix_ns) != plan.origin_unix_ns) origin_ = kNever;
  origin_ = std::min(origin_, now - (view_.loop().unix_time() - Duration(plan.origin_unix_ns)));
  return std::min(end_, plan.rounds_due(log_, read_, now - origin_));
}

void SyntheticFeed::send_more() {
  if (!client_) return;
  for (const Round end = allowed(); client_->end() < end && client_->room() > 0;) {
    const Round first = client_->end();
    const Round count = std::min(end - first, client_->room());
    client_->push(Buffer::build(count * frame_bytes_, [&](std::span<std::byte> frames) {
      for (Round i = 0; i < count; ++i) source_(log_, first + i, frames.subspan(i * frame_bytes_, frame_bytes_));
    }));
  }
}

}  // namespace tidelock

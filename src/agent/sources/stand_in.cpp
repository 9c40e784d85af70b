#include "agent/sources/stand_in.hpp"

#include <spdlog/spdlog.h>

#include "agent/sources/pull.hpp"
#include "log/frame_joiner.hpp"

namespace tidelock {
namespace {
constexpr Duration kPatience = 1s;  // If this process or its log stands for longer, the wait begins again.
constexpr std::size_t kWindowBytes = 16 * kMiB;
}  // namespace

void StandIn::look(const Head* head) {
  const Time now = access_.loop.now();
  const bool has_stood_still = now - std::exchange(looked_at_, now) > kPatience;
  if (head == nullptr || has_stood_still || array_.awaits_feed) {
    writer_.reset();
    silent_since_ = now;
  }
  if (head == nullptr) return;
  const bool is_first_look = !end_;
  const bool has_grown = std::exchange(end_, head->end()) != head->end();
  if (is_first_look && *end_ > 0) look_for_old_flags(*end_ - 1);
  if (has_grown && *end_ > flags_end_) has_given_up_ = false;

  if (writer_ && has_given_up_ && !is_refused_ && writer_->waited() < kPatience) return go_on_flagging();
  const bool could_take = head->committed() == *end_ && head->has_room();
  const bool is_left_behind = *end_ < array_.round && now - array_.heard_at < limit_ / 2;
  if (writer_ || has_grown || !could_take || !is_left_behind) silent_since_ = now;
  writer_.reset();
  if (now - silent_since_ >= limit_) begin_flags();
}

// Or the antennas that died one by one would pass for half of the array that has stopped together. The first flags for
// a silence cover the whole limit, so a shorter run of them is the sender's own.
void StandIn::look_for_old_flags(Round round) {
  reader_.read({round, round + 1}, [this, round, end = *end_](const Frames& frames) {
    if (end_ != end || frames.end() != round + 1 || !is_flagged(frames.at(round))) return;
    const auto least_run =
        static_cast<Round>(std::clamp(to_seconds(limit_ / 2) * rate_, 1.0, static_cast<double>(end)));
    if (round > end - least_run) return look_for_old_flags(end - least_run);
    has_given_up_ = true;
  });
}

void StandIn::begin_flags() {
  spdlog::warn("{} has been silent for {:g} s, and is flagged from round {}", layout().title(), to_seconds(limit_),
               *end_);
  has_given_up_ = true;
  is_refused_ = false;
  flags_end_ = *end_;
  trail_.clear();
  writer_.emplace(access_, feed_, *end_, kWindowBytes);
  writer_->on_acked = [this](const Acked&) { push(); };
  writer_->on_refused = [this](const Refused&) { is_refused_ = true; };
}

void StandIn::go_on_flagging() {
  trail_.emplace_back(looked_at_, array_.round);
  while (trail_.size() > 1 && trail_[1].first <= looked_at_ - kTrail) trail_.pop_front();
  push();
}

void StandIn::push() {
  if (is_refused_ || trail_.empty() || trail_.front().first > looked_at_ - kTrail) return;
  while (flags_end_ < trail_.front().second && writer_->room() > 0) {
    const Rounds rounds{flags_end_, std::min(trail_.front().second, flags_end_ + writer_->room())};
    Buffers parts;
    add_flags(parts, rounds.count() * layout().frame_bytes);
    writer_->flag(RoundSet().missing(rounds));
    writer_->push_parts(std::move(parts));
    flags_end_ = rounds.end;
  }
}

}  // namespace tidelock

#include "radio/correlator/controller.hpp"

#include <bit>
#include <utility>

namespace tidelock::radio {
namespace {

constexpr Duration kWatch = 1s;     // Several times what a head's flags come apart.
constexpr double kMostPutOffS = 2;  // By which other orders may delay one for `now`.

Round flagged(const Progress& progress, const std::string& feed) {
  return progress.flagged.contains(feed) ? progress.flagged.at(feed) : 0;
}

bool changes_schedule(const ControlFrame& frame) { return std::bit_cast<Correction>(frame).tag != Correction::kTag; }

}  // namespace

Controller::Controller(const Correlator& correlator, OpenFeed open, Say say, Say refuse, Timekeeping timekeeping)
    : correlator_(correlator),
      open_(std::move(open)),
      say_(std::move(say)),
      refuse_(std::move(refuse)),
      timekeeping_(timekeeping) {}

void Controller::obey(const Order& order) {
  const bool has_many = order.frames.size() > correlator_.polarisations;
  std::size_t untried = has_many ? order.frames.size() : 0;
  for (const ControlFrame& frame : order.frames) unconfirmed_.push_back({frame, has_many, std::exchange(untried, 0)});
  if (!order.frames.empty()) unconfirmed_.back().completes = order;
  for (const std::string& input : order.inputs) {
    if (order.verb == Order::Verb::back) {
      insist(missing_.contains(input), fmt::format("'{}' is not missing", input));
      missing_.at(input).back = order.from;
      continue;
    }
    insist(progress_.acked.contains(input),
           fmt::format("'{0}' is not a logged feed; to flag it, write `correct {0} gain=0`", input));
    missing_[input].back.reset();
    say_(fmt::format("{} is missing from round {}", input, progress_.acked.at(input)));
  }
}

// A refused writer starts again only now, from where the other client is known to have got.
void Controller::observe(Progress progress) {
  count_new_flags(progress);
  progress_ = std::move(progress);
  follow_array();
  confirm_orders();
  if (control_ && control_->refused_at()) {
    ++refusals_;
    control_.reset();
    for (Unconfirmed& order : unconfirmed_) order.carrier.reset();
  }
  for (auto& [antenna, stand_in] : missing_) {
    if (!stand_in.writer || !stand_in.writer->refused_at()) continue;
    say_(fmt::format("{0} has sent data since; if it is working, write `back {0}`", antenna));
    stand_in.writer.reset();
  }
}

void Controller::advance() {
  confirm_orders();
  send_orders();
  for (auto entry = missing_.begin(); entry != missing_.end();) {
    entry = advance_stand_in(entry->first, entry->second) ? std::next(entry) : missing_.erase(entry);
  }
}

// Only while it stands in for an antenna: earlier flags say nothing of what another operator is doing now.
void Controller::count_new_flags(const Progress& next) {
  if (missing_.empty()) return new_flags_.clear();
  for (const auto& [feed, acked] : progress_.acked) {
    const Round before = flagged(progress_, feed);
    const Round added = std::max(flagged(next, feed), before) - before;
    const bool has_sampled = next.acked.contains(feed) && next.acked.at(feed) > acked + added;
    new_flags_[feed] = has_sampled ? 0 : new_flags_[feed] + added;
  }
}

// How far to flag an antenna that is missing from round `first`: as far as the slowest other. But one that is getting
// only flags may be missing for another operator, who would wait for this one in turn. So each begins with one flag,
// and leads the other by as many as it has seen that one get. An antenna that stands gives no such lead.
Round Controller::pace(Round first) const {
  constexpr double kMostLeadS = 5;
  const Round most_lead = 1 + static_cast<Round>(kMostLeadS / correlator_.round_seconds());
  Round slowest = kForever;
  Round furthest = 0;
  for (const std::string& name : correlator_.feed_names()) {
    const auto acked = progress_.acked.find(name);
    if (acked == progress_.acked.end() || missing_.contains(name)) continue;
    const Round lead = new_flags_.contains(name) ? std::min(new_flags_.at(name), most_lead) : 0;
    slowest = std::min(slowest, acked->second + lead);
    furthest = std::max(furthest, acked->second);
  }
  return slowest == kForever ? progress_.filtered : std::min(std::max(slowest, first + 1), furthest);
}

void Controller::follow_array() {
  std::vector<Round> rounds;
  for (const auto& [feed, acked] : progress_.acked) {
    if (feed != correlator_.control && !missing_.contains(feed)) rounds.push_back(acked);
  }
  std::ranges::sort(rounds);
  const Round median = rounds.empty() ? progress_.filtered : rounds[rounds.size() / 2];
  array_rounds_.emplace_back(progress_.now, std::max(median, array_rounds_.empty() ? 0 : array_rounds_.back().second));
  while (array_rounds_.size() > 1 && array_rounds_[1].first + kWatch <= progress_.now) array_rounds_.pop_front();
}

Controller::Sampling Controller::sampling() const {
  const double watched_s = to_seconds(array_rounds_.back().first - array_rounds_.front().first);
  const double logged_s =
      static_cast<double>(array_rounds_.back().second - array_rounds_.front().second) * correlator_.round_seconds();
  if (logged_s > 1.5 * std::max(watched_s, to_seconds(kWatch))) return Sampling::otherwise;
  if (watched_s < to_seconds(kWatch)) return Sampling::not_yet_known;
  if (logged_s == 0) return Sampling::standing;
  return logged_s < 0.5 * watched_s ? Sampling::otherwise : Sampling::in_real_time;
}

// Logs that keep their pace far from a clock that they once kept to show that it has been set.
void Controller::compare_with_clock(Duration unix_time) {
  if (sampling() != Sampling::in_real_time || (has_kept_to_clock_ && timekeeping_.has_receivers)) return;
  const double logged_s = static_cast<double>(array_rounds_.back().second) * correlator_.round_seconds();
  const double apart_s = to_seconds(unix_time) - static_cast<double>(correlator_.observation.start) - logged_s;
  has_kept_to_clock_ = std::abs(apart_s) <= to_seconds(has_kept_to_clock_ ? 1min : kWatch);
}

// Nothing while the logs have yet to be watched, and `unstated` if they could be either kind.
std::optional<Now> Controller::meaning_of_now(double behind_s) const {
  constexpr double kLongestWaitS = 7 * 86400;  // No receiver takes older stamps for those of tonight.
  constexpr double kUsualOutageS = 600;
  if (timekeeping_.now != Now::unstated) return timekeeping_.now;
  if (behind_s <= to_seconds(kWatch) || has_kept_to_clock_) return Now::clock;
  if (behind_s > kLongestWaitS || progress_.acked.size() == 1) return Now::logs;
  if (sampling() == Sampling::not_yet_known) return {};
  if (sampling() == Sampling::in_real_time) return timekeeping_.has_receivers ? Now::unstated : Now::logs;
  return timekeeping_.was_submitted_in_time && behind_s <= kUsualOutageS ? Now::clock : Now::unstated;
}

Controller::Turn Controller::drop(const Queue::iterator& first, std::size_t frames, const std::string& reason) {
  const auto end = first + static_cast<std::ptrdiff_t>(frames);
  refuse_(fmt::format("not done, that {}: {}", end[-1].completes->effect, reason));
  unconfirmed_.erase(first, end);
  return Turn::dropped;
}

Controller::Turn Controller::try_now(const Queue::iterator& order) {
  if (!order->given) order->given = progress_;
  if (!order->due) {
    const double given_s = to_seconds(order->completes->given_at) - static_cast<double>(correlator_.observation.start);
    const double behind_s = given_s - static_cast<double>(array_rounds_.back().second) * correlator_.round_seconds();
    const std::optional<Round> logged = present(*order->given);
    const std::optional<Now> now = meaning_of_now(behind_s);
    if (!logged || !now) return Turn::wait;
    if (now == Now::unstated) {
      return drop(order, 1,
                  fmt::format("the logs are {:.0f} s behind the clock, so `now` is not known; give a time, or `operate "
                              "--now clock` for a live run, or `--now logs` for a recording",
                              behind_s));
    }
    const Round timed = now == Now::clock && given_s > 0 ? std::min(rounds_in(given_s), progress_.rounds - 1) : 0;
    order->due = std::max(*logged, timed);
  }
  const Round latest = std::max({*order->due, due_by_the_array(), progress_.begins}) + rounds_in(kMostPutOffS);
  if (control_->end() <= latest + leap()) return Turn::send;
  return drop(order, 1,
              fmt::format("earlier orders have filled the control feed up to round {}; give a time after that",
                          control_->end()));
}

// No order can come before one that is logged, and the control feed carries one line a round. So a file that would put
// others off is taken only if it can go in step with the antennas, and still be in time for its round.
Controller::Turn Controller::try_file(const Queue::iterator& first) {
  constexpr double kSpareS = 10;  // For a failover.
  const std::size_t lines = first->untried;
  const Round end = control_->end() + lines;
  if (end <= std::max(due_by_the_array(), progress_.begins) + rounds_in(kMostPutOffS / 2)) {
    for (auto line = first; line != first + static_cast<std::ptrdiff_t>(lines); ++line) line->is_one_of_many = false;
  } else if (sampling() == Sampling::not_yet_known) {
    return Turn::wait;
  } else if (sampling() == Sampling::standing) {
    return drop(first, lines,
                fmt::format("its {} lines take a round each, and the antennas stand; give it while they sample, or "
                            "with `correlator --gains`",
                            lines));
  } else if (const Round from = std::bit_cast<Correction>(first->frame).from;
             from > control_->end() && from < end + rounds_in(kSpareS)) {
    return drop(
        first, lines,
        fmt::format("its {} lines take a round each; give from={} or later", lines, end + rounds_in(2 * kSpareS)));
  }
  first->untried = 0;
  return Turn::send;
}

// A long file goes in bursts, between which another operator can get in.
bool Controller::must_wait(const Unconfirmed& order) const {
  if (!order.is_one_of_many) return false;
  constexpr double kBurstS = 0.5;
  constexpr double kMarginS = 0.25;  // Before the attendant.
  const double round_s = correlator_.round_seconds();
  const double least_s = static_cast<double>(array_rounds_.back().second) * round_s + correlator_.lead_s + kMarginS;
  return control_->end() >= static_cast<Round>(std::llround(std::ceil(least_s / kBurstS) * kBurstS / round_s));
}

// The control feed leads only the slowest antenna, which may have died a while ago. The median one says how far the
// sampling had got `then`. If half of them lag far behind the furthest, either they are dead or that is ahead of its
// time. So they are watched first, and only those that go on sampling count.
std::optional<Round> Controller::present(const Progress& then) const {
  std::vector<Round> rounds;
  std::vector<Round> sampling;
  for (const std::string& name : correlator_.feed_names()) {
    const auto acked = then.acked.find(name);
    if (acked == then.acked.end()) continue;
    const auto& [feed, round] = *acked;
    if (missing_.contains(feed)) continue;
    rounds.push_back(round);
    const Round new_flags = std::max(flagged(progress_, feed), flagged(then, feed)) - flagged(then, feed);
    if (progress_.acked.at(feed) > round + 2 * new_flags) sampling.push_back(round);
  }
  if (rounds.empty()) return 0;
  std::ranges::sort(rounds);
  std::ranges::sort(sampling);
  const double round_s = correlator_.round_seconds();
  const double spread_s = static_cast<double>(rounds.back() - rounds[(rounds.size() - 1) / 2]) * round_s;
  if (spread_s > std::max(correlator_.lead_s, to_seconds(kWatch / 2))) {
    if (progress_.now - then.now < kWatch) return {};
    if (!sampling.empty()) rounds = sampling;
  }
  const Round median = rounds[rounds.size() / 2];
  return std::min(median + static_cast<Round>(correlator_.lead_s / round_s), progress_.rounds - 1);
}

// How far beyond the control feed's last known end to put an order. It costs the order time, so it is a last resort.
Round Controller::leap() const {
  constexpr unsigned kPlainTries = 4;
  constexpr double kFirstLeapSeconds = 0.1;
  if (refusals_ < kPlainTries) return 0;
  const Round first = 1 + static_cast<Round>(kFirstLeapSeconds / correlator_.round_seconds());
  return first << std::min(refusals_ - kPlainTries, 8U);
}

void Controller::confirm_orders() {
  while (control_ && unconfirmed_.front().carrier.value_or(kForever) < control_->acked()) {
    const Unconfirmed& sent = unconfirmed_.front();
    logged_end_ = *sent.carrier + 1;
    if (sent.completes) say_(sent.completes->confirmation(*sent.carrier, correlator_));
    unconfirmed_.pop_front();
    refusals_ = 0;
    if (unconfirmed_.empty()) control_.reset();
  }
}

// The attendant writes idle frames to the same feed. Ours are the same bytes, so only an order itself can lose a round.
void Controller::send_orders() {
  if (unconfirmed_.empty()) return;
  if (!control_) {
    control_ = open_(correlator_.control, progress_.acked.at(correlator_.control));
    first_carrier_ = control_->end() + leap();
  }
  if (control_->refused_at()) return;
  push_idle(*control_, first_carrier_);
  for (auto next = unconfirmed_.begin(); next != unconfirmed_.end(); ++next) {
    if (next->carrier) continue;
    Turn turn = next->untried > 0 ? try_file(next) : Turn::send;
    if (turn == Turn::send && must_wait(*next)) {
      // A scan may go first, since it does not matter to the gains.
      const auto scan =
          std::find_if(next, unconfirmed_.end(), [](const Unconfirmed& each) { return changes_schedule(each.frame); });
      if (scan == unconfirmed_.end()) return;
      std::rotate(next, scan, scan + 1);
    }
    if (turn == Turn::send && next->completes && next->completes->is_for_now) turn = try_now(next);
    if (turn == Turn::dropped && unconfirmed_.empty()) control_.reset();
    if (turn != Turn::send) return;
    Unconfirmed& order = *next;
    if (order.due) push_idle(*control_, *order.due);
    if (control_->room() == 0) return;
    order.carrier = control_->end();
    control_->push(Buffer::copy_of(order.frame));
  }
}

// Returns whether the antenna is still missing.
bool Controller::advance_stand_in(const std::string& antenna, StandIn& stand_in) {
  if (!stand_in.writer) stand_in.writer = open_(antenna, stand_in.first = progress_.acked.at(antenna));
  FeedWriter& writer = *stand_in.writer;
  if (writer.refused_at()) return true;
  push_flags(writer, stand_in.back.value_or(pace(stand_in.first)), correlator_);
  if (!stand_in.back || writer.acked() < std::max(writer.end(), *stand_in.back)) return true;
  say_(fmt::format("{0} is back from round {1}: feed it with --from {1}", antenna, writer.acked()));
  return false;
}

}  // namespace tidelock::radio

#include "radio/correlator/controller.hpp"

namespace tidelock::radio {

Controller::Controller(const Correlator& correlator, OpenFeed open, Say say)
    : correlator_(correlator), open_(std::move(open)), say_(std::move(say)) {}

void Controller::obey(const Order& order) {
  for (const ControlFrame& frame : order.frames) unconfirmed_.push_back({frame});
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
  progress_ = std::move(progress);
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

Round Controller::pace() const {
  std::optional<Round> slowest;
  for (const Input& input : correlator_.inputs) {
    const auto acked = progress_.acked.find(input.name);
    if (acked == progress_.acked.end() || missing_.contains(input.name)) continue;
    slowest = std::min(slowest.value_or(kForever), acked->second);
  }
  return slowest.value_or(progress_.filtered);
}

// The control feed leads only the slowest antenna, which may have died a while ago. The median one says how far the
// sampling had got `then`. If none lags behind that, it is 0. If half of them lag far behind the furthest, either they
// are dead or that is ahead of its time. So they are watched first, and only those that go on sampling count.
std::optional<Round> Controller::present(const Progress& then) const {
  constexpr Duration kWatch = 1s;  // Several times what the attendant's flags come apart.
  const auto flagged = [](const Progress& progress, const std::string& feed) {
    return progress.flagged.contains(feed) ? progress.flagged.at(feed) : 0;
  };
  std::vector<Round> rounds;
  std::vector<Round> sampling;
  Round slowest = kForever;
  for (const Input& input : correlator_.inputs) {
    const auto acked = then.acked.find(input.name);
    if (acked == then.acked.end()) continue;
    const auto& [feed, round] = *acked;
    slowest = std::min(slowest, round);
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
  if (median == slowest) return 0;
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
    if (sent.completes) say_(sent.completes->confirmation(*sent.carrier, correlator_));
    unconfirmed_.pop_front();
    if (!unconfirmed_.empty()) continue;
    control_.reset();
    refusals_ = 0;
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
  for (Unconfirmed& order : unconfirmed_) {
    if (order.carrier) continue;
    if (order.completes && order.completes->is_for_now) {
      if (!order.given) order.given = progress_;
      if (!order.due) order.due = present(*order.given);
      if (!order.due) return;
      push_idle(*control_, *order.due);
    }
    if (control_->room() == 0) return;
    order.carrier = control_->end();
    control_->push(Buffer::copy_of(order.frame));
  }
}

// Returns whether the antenna is still missing.
bool Controller::advance_stand_in(const std::string& antenna, StandIn& stand_in) {
  if (!stand_in.writer) stand_in.writer = open_(antenna, progress_.acked.at(antenna));
  FeedWriter& writer = *stand_in.writer;
  if (writer.refused_at()) return true;
  push_flags(writer, stand_in.back.value_or(pace()), correlator_);
  if (!stand_in.back || writer.acked() < std::max(writer.end(), *stand_in.back)) return true;
  say_(fmt::format("{0} is back from round {1}: feed it with --from {1}", antenna, writer.acked()));
  return false;
}

}  // namespace tidelock::radio

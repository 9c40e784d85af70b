#include "radio/correlator/controller.hpp"

#include <fmt/format.h>

namespace tidelock::radio {
namespace {

// Pushes `frames`, which are all alike, over and over.
void fill_up_to(FeedWriter& writer, Round end, const Buffer& frames, std::size_t frame_bytes) {
  while (writer.end() < end && writer.room() > 0) {
    writer.push(frames.slice(0, std::min(end - writer.end(), writer.room()) * frame_bytes));
  }
}

}  // namespace

Controller::Controller(const Correlator& correlator, Round lead, Open open, Say say)
    : correlator_(correlator),
      lead_(lead),
      open_(std::move(open)),
      say_(std::move(say)),
      flags_(std::string(kMiB, kFlagged.re)) {}

void Controller::obey(const Order& order) {
  if (order.verb == Order::Verb::correct) {
    corrections_.push_back({order});
  } else if (order.verb == Order::Verb::missing) {
    if (!progress_.acked.contains(order.antenna)) {
      throw BadInput(fmt::format("'{0}' is not a logged feed; to flag it, write `correct {0} gain=0`", order.antenna));
    }
    missing_[order.antenna].back.reset();
    say_(fmt::format("{} is missing from round {}", order.antenna, progress_.acked.at(order.antenna)));
  } else {
    if (!missing_.contains(order.antenna)) throw BadInput(fmt::format("'{}' is not missing", order.antenna));
    missing_.at(order.antenna).back = order.correction.from;
  }
}

void Controller::observe(Progress progress) {
  progress_ = std::move(progress);
  // A refused writer starts again only now, from where the other client is known to have got.
  if (control_ && control_->refused()) {
    say_("another client is writing the control feed");
    control_.reset();
    for (Unconfirmed& correction : corrections_) correction.carrier.reset();
  }
  for (auto& [antenna, stand_in] : missing_) {
    if (!stand_in.writer || !stand_in.writer->refused()) continue;
    say_(fmt::format("{0} has sent data since; if it is working, write `back {0}`", antenna));
    stand_in.writer.reset();
  }
}

void Controller::advance() {
  if (!correlator_.control.empty()) advance_control();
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

bool Controller::keep_open(std::unique_ptr<FeedWriter>& writer, const std::string& feed) {
  if (!writer) writer = open_(feed, progress_.acked.at(feed));
  return !writer->refused();
}

void Controller::advance_control() {
  static const Buffer kIdle(std::string(4096 * sizeof(Correction), '\0'));
  if (!keep_open(control_, correlator_.control)) return;
  while (!corrections_.empty() && corrections_.front().carrier.value_or(kForever) < control_->acked()) {
    const auto& [order, carrier] = corrections_.front();
    const Round wanted = order.correction.from;
    say_(fmt::format(
        "{} is corrected from round {}{}", order.antenna, std::max(wanted, *carrier),
        wanted != 0 && wanted < *carrier ? fmt::format(", since round {} was logged already", wanted) : ""));
    corrections_.pop_front();
  }
  for (auto& [order, carrier] : corrections_) {
    if (carrier || control_->room() == 0) continue;
    carrier = control_->end();
    control_->push(Buffer::copy_of(std::as_bytes(std::span(&order.correction, 1))));
  }
  fill_up_to(*control_, pace() + lead_, kIdle, sizeof(Correction));
}

// Returns whether the antenna is still missing.
bool Controller::advance_stand_in(const std::string& antenna, StandIn& stand_in) {
  if (!keep_open(stand_in.writer, antenna)) return true;
  FeedWriter& writer = *stand_in.writer;
  fill_up_to(writer, stand_in.back.value_or(pace()), flags_, correlator_.channels * sizeof(Cell));
  if (!stand_in.back || writer.acked() < std::max(writer.end(), *stand_in.back)) return true;
  say_(fmt::format("{0} is back from round {1}: feed it with --from {1}", antenna, writer.acked()));
  return false;
}

}  // namespace tidelock::radio

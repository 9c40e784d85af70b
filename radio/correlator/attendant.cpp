#include "radio/correlator/attendant.hpp"

#include <algorithm>
#include <utility>

namespace tidelock::radio {
namespace {
constexpr std::string_view kDigits = "0123456789abcdef";
}  // namespace

Attendant::Attendant(const Correlator& correlator, OpenFeed open, Say say)
    : correlator_(correlator),
      limit_(from_seconds(correlator.flag_silent_s)),
      open_(std::move(open)),
      say_(std::move(say)) {}

void Attendant::observe(Progress progress) {
  progress_ = std::move(progress);
  // An operator's order has taken a round. It starts again from where the feed is now known to have got.
  if (!control_ || control_->refused_at())
    control_ = open_(correlator_.control, progress_.acked.at(correlator_.control));

  const std::vector<std::string> feeds = correlator_.feed_names();
  for (std::size_t place = 0; place < feeds.size(); ++place) {
    const std::string& name = feeds[place];
    const auto acked = progress_.acked.find(name);
    if (acked == progress_.acked.end()) continue;
    const Round flagged = progress_.flagged[name];
    Antenna& antenna =
        antennas_
            .try_emplace(name, Antenna{.acked = acked->second, .first_acked = acked->second, .first_flagged = flagged})
            .first->second;
    if (progress_.catching_up.contains(name)) antenna.heard_at = progress_.now;
    antenna.may_be_inherited = is_noted(place, feeds.size(), note_) && flagged > 0 &&
                               acked->second + antenna.first_flagged <= antenna.first_acked + flagged + least_run();
    if (acked->second <= antenna.acked) continue;
    antenna.acked = acked->second;
    antenna.silent_since.reset();
    antenna.last_flags.clear();
    (antenna.stand_in ? antenna.answered_at : antenna.heard_at) = progress_.now;
  }
  if (limit_ == 0s || antennas_.empty()) return;
  if (!array_is_heard()) find_the_dead();
  const Round round = array_round();
  const bool heard = array_is_heard();
  for (auto& [name, antenna] : antennas_) {
    if (progress_.collected.contains(name)) antenna.stand_in.reset();
    if (!antenna.stand_in && !progress_.collected.contains(name)) {
      const bool is_behind = antenna.acked < round && !progress_.held_back.contains(name);
      watch(name, antenna, heard && is_behind && progress_.now > antenna.heard_at + kPeriod);
    }
    if (antenna.stand_in) stand_in_for(name, antenna, round);
  }
}

bool Attendant::is_noted(std::size_t place, std::size_t feeds, std::string_view note) {
  if (note.size() != (feeds + 3) / 4) return true;
  return (kDigits.find(note[place / 4]) >> place % 4 & 1) != 0;
}

std::string Attendant::note() const {
  if (limit_ == 0s || antennas_.empty()) return {};
  const std::vector<std::string> feeds = correlator_.feed_names();
  std::vector<std::size_t> digits((feeds.size() + 3) / 4);
  for (std::size_t input = 0; input < feeds.size(); ++input) {
    const auto found = antennas_.find(feeds[input]);
    if (found == antennas_.end()) continue;
    const Antenna& antenna = found->second;
    const bool has_own_flags = antenna.flag_up_to > 0 && antenna.acked <= antenna.flag_up_to;
    if (antenna.stand_in || has_own_flags || antenna.may_be_inherited) digits[input / 4] |= 1U << input % 4;
  }
  std::string note;
  for (const std::size_t digit : digits) note += kDigits[digit];
  return note;
}

void Attendant::advance() {
  Round slowest = antennas_.empty() ? progress_.filtered : kForever;
  for (auto& [name, antenna] : antennas_) {
    slowest = std::min(slowest, antenna.acked);
    if (antenna.stand_in && !antenna.stand_in->refused_at())
      push_flags(*antenna.stand_in, antenna.flag_up_to, correlator_);
  }
  const Round lead = 1 + static_cast<Round>(correlator_.lead_s / correlator_.round_seconds());
  if (control_ && !control_->refused_at()) push_idle(*control_, std::min(slowest + lead, progress_.rounds));
}

// Within half the limit, so that if all fall silent together, the wait for each of them ends before it is over.
bool Attendant::array_is_heard() const {
  std::size_t watched = 0;
  std::size_t heard = 0;
  for (const auto& [name, antenna] : antennas_) {
    if (antenna.is_dead()) continue;
    ++watched;
    const bool has_sent_all = antenna.acked >= progress_.rounds || progress_.held_back.contains(name);
    if (has_sent_all || progress_.now < antenna.heard_at + limit_ / 2) ++heard;
  }
  return 2 * heard >= watched;
}

// An attendant's first flags cover the whole limit, so fewer than this many in a row are a receiver's own.
Round Attendant::least_run() const {
  return std::max<Round>(1, static_cast<Round>(to_seconds(limit_ / 2) / correlator_.round_seconds()));
}

// Those that were being flagged before this attendant began, or before it lost touch with their logs.
void Attendant::find_the_dead() {
  for (auto& [name, antenna] : antennas_) {
    if (antenna.stand_in || !antenna.last_flags.empty() || antenna.acked == 0) continue;
    if (progress_.collected.contains(name)) continue;
    if (progress_.now < antenna.heard_at + limit_ / 2) continue;
    const bool is_own = antenna.acked <= antenna.flag_up_to;
    if (!is_own && !antenna.may_be_inherited) continue;
    const Round run = is_own ? 1 : std::min(antenna.acked, least_run());
    for (const Round round : std::set{antenna.acked - run, antenna.acked - 1 - run / 2, antenna.acked - 1})
      push_flags(*(antenna.last_flags[round] = open_(name, round)), round + 1, correlator_);
  }
}

// The median, which neither one more dead antenna nor one with a wrong clock can move.
Round Attendant::array_round() const {
  std::vector<Round> rounds;
  for (const auto& [name, antenna] : antennas_) {
    if (!antenna.is_dead()) rounds.push_back(antenna.acked);
  }
  std::ranges::sort(rounds);
  return rounds.empty() ? 0 : std::min(rounds[rounds.size() / 2], progress_.rounds);
}

// The probe begins one round beyond the feed's end. The head refuses it for that, unless it holds frames that it has
// not yet been able to acknowledge.
void Attendant::watch(const std::string& name, Antenna& antenna, bool suspect) {
  const Time now = progress_.now;
  if (!suspect || now > antenna.answered_at + kPatience) antenna.silent_since.reset();
  if (!suspect) return antenna.probe.reset();
  if (now < antenna.due_at) return;
  const bool was_asked_just_now = antenna.probe && now < antenna.due_at + kPatience;
  if (was_asked_just_now && !antenna.probe->refused_at()) return;
  if (was_asked_just_now && antenna.probe->refused_at() == antenna.acked) {
    antenna.answered_at = now;
    if (!antenna.silent_since) antenna.silent_since = now;
    if (now >= *antenna.silent_since + limit_) {
      say_(fmt::format("{} has been silent for {:g} s, and is flagged from round {}", name, to_seconds(limit_),
                       antenna.acked));
      antenna.probe.reset();
      antenna.stand_in = open_(name, antenna.acked);
      antenna.flag_up_to = antenna.acked;
      antenna.array_rounds.assign(kTrail / kPeriod, antenna.acked);
      return;
    }
  } else {
    antenna.silent_since.reset();
  }
  antenna.probe = open_(name, antenna.acked + 1);
  antenna.due_at = now + kPeriod;
}

void Attendant::stand_in_for(const std::string& name, Antenna& antenna, Round array_round) {
  const Time now = progress_.now;
  const FeedWriter& writer = *antenna.stand_in;
  const bool back = writer.refused_at() || antenna.acked > writer.end() || progress_.catching_up.contains(name);
  if (back || now > antenna.answered_at + kPatience) {
    say_(back ? name + " is back" : name + " may be back, since its log is slow to answer");
    antenna.stand_in.reset();
    antenna.silent_since.reset();
    return;
  }
  if (antenna.acked == writer.end()) antenna.answered_at = now;
  if (now < antenna.due_at) return;
  antenna.flag_up_to = antenna.array_rounds.front();
  antenna.array_rounds.pop_front();
  antenna.array_rounds.push_back(array_round);
  antenna.due_at = now + kPeriod;
}

}  // namespace tidelock::radio

#include "radio/ms/exporter.hpp"

#include <sys/file.h>

#include <boost/algorithm/string/replace.hpp>
#include <filesystem>

#include "radio/correlator/first_orders.hpp"

namespace tidelock::radio {

namespace {

void insist_is_free(const std::string& path) {
  insist(!std::filesystem::exists(path), path + " exists; remove it, or name another");
}

// casacore may abort if the disk fills. Beyond the values, it needs room for new tiles and headers.
void check_room(const std::string& set, const MeasurementSet::Moment& moment) {
  const std::size_t rows = moment.first.size();
  const std::size_t bytes = 13 * moment.data.size() + 200 * rows + (1 + moment.medians.size() / rows) * kMiB;
  if (std::filesystem::space(std::filesystem::absolute(set).parent_path()).available < bytes)
    throw Failure("its disk is full");
}

std::string path_aside(const std::string& set, Rounds rounds) {
  return fmt::format("{}-{}-{}", set, rounds.first, rounds.end);
}

// On a file that the set shares with its stand-in. False if another process is writing it.
bool try_lock(const std::string& set, Fd& lock) {
  lock = Fd(open((set + "/ANTENNA/table.f0").c_str(), O_RDONLY | O_CLOEXEC));
  return flock(lock.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK;
}

// Holds a set's name until the set is there to be locked.
class NameLock {
 public:
  explicit NameLock(const std::filesystem::path& set)
      : path_(set.parent_path() / fmt::format(".{}.lock", set.filename().string())),
        file_(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666)) {
    insist(flock(file_.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK,
           "another `ms` is writing " + set.string());
  }
  ~NameLock() { unlink(path_.c_str()); }

 private:
  std::filesystem::path path_;
  Fd file_;
};

}  // namespace

Exporter::Exporter(Correlator correlator, const Graph& graph, Options options)
    : correlator_(std::move(correlator)),
      options_(std::move(options)),
      graph_sha256_(sha256(std::as_bytes(std::span(graph.text)))),
      corrections_(corrections_in_force(graph)),
      integrations_(correlator_) {
  insist(is_by_scan() || options_.path.find("{field}") == std::string::npos,
         "a field may have several scans, so put {scan} in the name too");
  check_weights(correlator_, options_.flagging);
  insist_is_free(options_.path);
}

bool Exporter::is_by_scan() const { return options_.path.find("{scan}") != std::string::npos; }

std::string Exporter::path_of(const Scan& scan) const {
  std::string field(field_name(scan));
  std::ranges::replace_if(
      field, [](unsigned char letter) { return std::isalnum(letter) == 0 && letter != '+' && letter != '-'; }, '_');
  std::string path = options_.path.substr(0, options_.path.find_last_not_of('/') + 1);
  boost::replace_all(path, "{scan}", std::to_string(scan.number));
  boost::replace_all(path, "{field}", field);
  return path;
}

void Exporter::add(ByteView frame) {
  const Integration* integration = integrations_.add(frame);
  const Label& label = integrations_.last_label();
  if (written_ > 0 && is_by_scan() && (label.scan.number != scan_ || label.scan.intent == Intent::idle)) close();
  if (rounds_.empty()) {
    rounds_.first = label.round;
    sha256_.emplace();
  }
  rounds_.end = label.round + 1;
  sha256_->add(frame);
  if (integration != nullptr && integration->scan.intent != Intent::idle) write(*integration);
}

// Sets of one scan have the same rows if they have the same recipe.
std::string Exporter::recipe() const {
  return fmt::format("run {:x} --output {} --flag-edges {} --max-saturated {}{}", options_.id, correlator_.output,
                     options_.flagging.edge_channels, options_.flagging.max_saturated,
                     options_.flagging.plain_weights ? " --plain-weights" : "");
}

std::optional<Rounds> Exporter::rounds_in_own(const std::string& path) const {
  if (options_.id == 0 || !is_by_scan() || !std::filesystem::exists(path)) return std::nullopt;
  std::map<std::string, std::string> keywords;
  options_.guard([&] { keywords = MeasurementSet::keywords_of(path); });
  if (keywords["TIDELOCK_RECIPE"] != recipe()) return std::nullopt;
  return Rounds{number_in<Round>(keywords["TIDELOCK_FROM"]), number_in<Round>(keywords["TIDELOCK_TO"])};
}

void Exporter::begin_set(const Scan& scan) {
  path_ = path_of(scan);
  scan_ = scan.number;
  losses_.assign(correlator_.inputs.size(), {});
  written_before_ = rounds_in_own(path_);
  if (written_before_) return options_.say(path_ + " exists, with this very scan, and is left as it is");
  insist_is_free(path_);
  insist(try_lock(path_while_open(), lock_), "another `ms` is writing " + path_while_open());
  // It may be the only copy of rounds that have been trimmed, or soon will be.
  if (const std::optional<Rounds> partial = rounds_in_own(path_while_open())) {
    const std::string aside = path_aside(path_while_open(), *partial);
    if (rounds_in_own(aside) == partial) std::filesystem::remove_all(aside);
    std::filesystem::rename(path_while_open(), aside);
  }
  insist_is_free(path_while_open());
}

void Exporter::change_set(const std::function<void()>& change) {
  options_.guard([&] {
    try {
      if (!stand_in_) stand_in_.emplace(path_while_open());
      stand_in_->during(change);
    } catch (const std::exception& error) {
      throw Failure(fmt::format("cannot write {}: {}", path_while_open(), error.what()));
    }
  });
}

void Exporter::write(const Integration& integration) {
  auto name = written_ == 0 ? std::make_unique<NameLock>(path_of(integration.scan)) : nullptr;
  if (written_ == 0) begin_set(integration.scan);
  const Round first = integration.index * correlator_.integration_rounds;
  sampled_ = {written_ == 0 ? first : sampled_.first, first + correlator_.integration_rounds};
  if (written_before_) {
    if (rounds_.end > written_before_->end) make_way_for_a_longer_set();
    ++written_;
    has_written_ = true;
    return;
  }
  if (!has_written_ && options_.lacks_the_start &&
      integration.index * correlator_.integration_rounds > integration.scan.from)
    lacks_ = "the scan began before these rounds";
  MeasurementSet::Moment& moment = moments_[written_++ % moments_.size()];
  convert(correlator_, integration, options_.flagging, moment);
  await_write();
  writing_ = std::async(std::launch::async, &Exporter::change_set, this, [this, &moment, keywords = origin()] {
    check_room(path_while_open(), moment);
    if (!set_) {
      set_.emplace(stand_in_->path_while_written(), describe(correlator_));
      try_lock(stand_in_->path_while_written(), lock_);
    }
    set_->add(moment);
    set_->note(keywords);
  });
  count_losses(integration);
  has_written_ = true;
  if (name) writing_.wait();
}

// It is never removed, since it may have been flagged or calibrated.
void Exporter::make_way_for_a_longer_set() {
  const std::string aside = path_aside(path_, *written_before_);
  insist_is_free(aside);
  std::filesystem::rename(path_, aside);
  options_.say(fmt::format("the run has since gone on with that scan, so the earlier set is now {}", aside));
  outgrown_scan_ = rounds_.first;
}

void Exporter::await_write() {
  if (writing_.valid()) writing_.get();
}

void Exporter::close() {
  if (!written_before_) close_set();
  rounds_ = {};
  written_ = 0;
  lacks_.clear();
}

// The data is worth keeping without them.
std::vector<std::string> Exporter::corrections() const {
  if (correlator_.control.empty()) return corrections_;
  std::string reason = "only a run's own logs can tell them";
  try {
    if (options_.orders_during) return options_.orders_during(sampled_);
  } catch (const std::runtime_error& error) {
    reason = error.what();
    options_.say(fmt::format("the HISTORY of {} lacks the operators' corrections: {}", path_, reason));
  }
  std::vector<std::string> lines = corrections_;
  lines.push_back(fmt::format("# Any corrections since the run began are left out: {}\n", reason));
  return lines;
}

void Exporter::close_set() {
  await_write();
  const std::vector<std::string> given = corrections();
  const std::vector<std::string> lines = summary();
  if (stand_in_) stand_in_->expect_closing();
  change_set([&] {
    for (const std::string& line : lines) set_->add_history(line);
    for (const std::string& orders : given) set_->add_history(orders);
    set_->note(origin());
    set_->close();
  });
  set_.reset();
  stand_in_.reset();
  const bool is_whole = lacks_.empty();
  if (is_by_scan() && is_whole) std::filesystem::rename(path_while_open(), path_);
  lock_ = {};
  for (const std::string& line : lines) options_.say(line);
  drop_partial_sets(is_whole);
}

// Those that this process put aside, or an earlier one that was ended too.
void Exporter::drop_partial_sets(bool is_whole) {
  const std::filesystem::path partial = std::filesystem::absolute(path_while_open());
  for (const auto& entry : std::filesystem::directory_iterator(partial.parent_path())) {
    const std::string path = entry.path();
    const std::optional<Rounds> had = path.starts_with(partial.string() + "-") ? rounds_in_own(path) : std::nullopt;
    if (!had || path != path_aside(partial, *had)) continue;
    if (is_whole || had->within(rounds_) == had) {
      std::filesystem::remove_all(path);
    } else {
      options_.say(fmt::format("{} was written before, and has rounds that this set lacks", path));
    }
  }
}

std::map<std::string, std::string> Exporter::origin() {
  return {{"TIDELOCK_RUN", options_.run},
          {"TIDELOCK_GRAPH_SHA256", graph_sha256_},
          {"TIDELOCK_RECIPE", recipe()},
          {"TIDELOCK_OUTPUT", correlator_.output},
          {"TIDELOCK_FROM", std::to_string(rounds_.first)},
          {"TIDELOCK_TO", std::to_string(rounds_.end)},
          {"TIDELOCK_SHA256", sha256_->so_far()}};
}

void Exporter::count_losses(const Integration& integration) {
  const std::size_t inputs = losses_.size();
  for (std::size_t channel = 0; channel < correlator_.output_channels; ++channel) {
    for (std::size_t input = 0; input < inputs; ++input) {
      const Reception own = integration.reception(channel, input);
      losses_[input].total += own;
      losses_[input].flagged_channels += options_.flagging.is_too_saturated(own) ? 1 : 0;
    }
  }
}

void Exporter::finish(bool run_has_ended) {
  if (!run_has_ended && lacks_.empty())
    lacks_ = fmt::format("the scan had not ended by then; the same command goes on, and sooner with --from {}",
                         rounds_.first);
  if (written_ > 0) close();
  insist(
      has_written_,
      fmt::format("the input holds no whole integration of a scan; the first is complete by round {}",
                  correlator_.first_slice(divide_up(correlator_.scans[0].from, correlator_.integration_rounds) + 1)));
}

std::vector<std::string> Exporter::summary() {
  std::vector<std::string> lines = {
      fmt::format("{}: {} integrations of {} inputs in {} channels", path_, written_, losses_.size(),
                  correlator_.output_channels),
      fmt::format("from run '{}', output '{}', rounds {} up to {}, whose SHA-256 is {}", options_.run,
                  correlator_.output, rounds_.first, rounds_.end, sha256_->so_far())};
  if (is_by_scan() && !lacks_.empty()) lines.push_back(fmt::format("it stays {}, since {}", path_while_open(), lacks_));
  if (correlator_.outputs.size() > 1) {
    lines.push_back(fmt::format("that is one sub-band; all {} channels take {}",
                                correlator_.bands() * correlator_.transform.kept,
                                fmt::join(correlator_.outputs, ", ")));
  }
  if (!set_->doubt().empty()) lines.push_back(set_->doubt());
  if (const FeedAngles& feeds = correlator_.feeds; correlator_.polarisations == 2 && feeds != FeedAngles{}) {
    lines.push_back(
        fmt::format("X is {:g} and Y {:g} degrees east of north; Q, U and V need software that allows for that",
                    feeds.x_deg, feeds.y_deg));
  }
  for (std::size_t input = 0; input < losses_.size(); ++input) {
    const auto& [total, flagged] = losses_[input];
    const std::string& name = correlator_.inputs[input].name;
    if (total.saturated > 0) {
      lines.push_back(fmt::format("{}: {} values were saturated", name, total.saturated));
      if (flagged > 0)
        lines.back() += fmt::format(", which flags {} channels of integrations; lower its gain", flagged);
    }
    // Some are missing at every start, while the filter banks fill.
    const double percent = 100 * total.share(total.missing);
    if (percent >= 1) lines.push_back(fmt::format("{}: {:.1f}% was missing or flagged", name, percent));
  }
  return lines;
}

}  // namespace tidelock::radio

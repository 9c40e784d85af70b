#include "radio/cli/cluster_feeds.hpp"

#include "client/feed_client.hpp"

namespace tidelock::cli {
namespace {

constexpr Duration kStatusPeriod = 50ms;

class ClusterFeed : public radio::FeedWriter {
 public:
  ClusterFeed(ClusterView& view, const std::string& feed, Round from, bool sends_flags, const Task& on_acked)
      : client_(view, view.plan().find_log(feed, true), from) {
    if (sends_flags) client_.flag(RoundSet().missing({from, kForever}));
    client_.on_acked = [on_acked](const Acked&) { on_acked(); };
    client_.on_refused = [this](const Refused& refused) {
      if (refused.reason == Refusal::read_only || refused.reason == Refusal::fenced) throw BadInput(explain(refused));
      refused_at_ = refused.round;
    };
  }

  Round end() const override { return client_.end(); }
  Round acked() const override { return client_.acked(); }
  Round room() const override { return client_.room(); }
  std::optional<Round> refused_at() const override { return refused_at_; }
  void push(Buffer frames) override { client_.push(std::move(frames)); }

 private:
  FeedClient client_;
  std::optional<Round> refused_at_;
};

}  // namespace

ClusterFeeds::ClusterFeeds(ClientSession& session, const radio::Correlator& correlator,
                           std::function<void(radio::Progress)> on_progress, Task on_news)
    : session_(session), correlator_(correlator), on_progress_(std::move(on_progress)), on_news_(std::move(on_news)) {
  session.await_pulse(kNever, [] { return false; });
  ask();
}

radio::OpenFeed ClusterFeeds::opener() {
  return [this](const std::string& feed, Round from) {
    // Not at once: the news may close the very writer that is reporting.
    const Task tell_soon = [this] { session_.loop().post(life_.guard([this] { on_news_(); })); };
    return std::make_unique<ClusterFeed>(session_.view(), feed, from, feed != correlator_.control, tell_soon);
  };
}

void ClusterFeeds::ask() {
  const RunId run = session_.view().plan().run;
  call_.emplace(session_.view(), Request{.run = run, .links_of = kNoLinks}, [this, run](const Answer& answer) {
    if (answer.status.run == run) report(answer.status);
    session_.loop().after(std::max(kStatusPeriod, session_.view().plan().report_period()),
                          life_.guard([this] { ask(); }));
    call_.reset();
  });
}

void ClusterFeeds::report(const Status& status) {
  radio::Progress progress = {.now = session_.loop().now(), .filtered = kForever, .rounds = status.options.rounds};
  for (const LogStatus& log : status.logs) {
    if (log.is_feed) progress.acked[log.name] = log.committed, progress.flagged[log.name] = log.flagged;
  }
  if (status.nodes.empty() || progress.acked.empty()) return;  // A coordinator that has only just taken over.
  const bool is_recording = progress.acked.size() == status.nodes.size();
  if (is_recording) progress.filtered = status.progress();
  for (const radio::Input& input : correlator_.inputs) {
    if (!is_recording) progress.filtered = std::min(progress.filtered, status.nodes.at(input.filter_bank).report.round);
  }
  const Plan& plan = session_.view().plan();
  progress.begins = plan.options.late_start().cut;
  for (const LogLayout& log : plan.logs) {
    if (log.borrowed) progress.flagged[log.name] = 0;  // Its own run flags it.
  }
  on_progress_(std::move(progress));
  on_news_();
}

}  // namespace tidelock::cli

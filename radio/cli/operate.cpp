#include <fmt/format.h>
#include <poll.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "client/feed_client.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/graph/load_graph.hpp"
#include "radio/correlator/controller.hpp"

namespace tidelock::cli {
namespace {

constexpr Duration kStatusPeriod = 50ms;

struct Options {
  ClusterOptions cluster;
  std::string orders;
  double lead_s = 0.5;
};

class ClusterFeed : public radio::FeedWriter {
 public:
  ClusterFeed(ClusterView& view, const std::string& feed, Round from, const Task& on_acked)
      : client_(view, view.plan().find_log(feed, true), from) {
    client_.on_acked = [on_acked](const Acked&) { on_acked(); };
    client_.on_refused = [this](const Refused& refused) {
      refused_ = true;
      if (refused.reason != Refusal::conflict && refused.reason != Refusal::gap) throw BadInput(explain(refused));
    };
  }

  Round end() const override { return client_.end(); }
  Round acked() const override { return client_.acked(); }
  Round room() const override { return client_.room(); }
  bool refused() const override { return refused_; }
  void push(Buffer frames) override { client_.push(std::move(frames)); }

 private:
  FeedClient client_;
  bool refused_ = false;
};

// Connects a controller to a cluster and to the operator.
class Console {
 public:
  Console(ClientSession& session, const Options& options)
      : session_(session),
        correlator_(radio::Correlator::in(session.graph())),
        controller_(
            correlator_, 1 + static_cast<Round>(options.lead_s / correlator_.round_seconds()),
            [this](const std::string& feed, Round from) { return open(feed, from); }, say) {
    observe(session.ask({}));
    // All of these come before the first idle frame, so that they can hold from the earliest rounds.
    if (!options.orders.empty()) obey_file(options.orders);
    keep_up();
  }

  bool ended() const { return session_.view().plan().ended(); }

 private:
  static void say(const std::string& line) {
    fmt::print("{}\n", line);
    std::fflush(stdout);
  }

  std::unique_ptr<radio::FeedWriter> open(const std::string& feed, Round from) {
    // Not at once: the controller may close the very writer that is reporting.
    const Task advance_soon = [this] { session_.loop().post(life_.guard([this] { controller_.advance(); })); };
    return std::make_unique<ClusterFeed>(session_.view(), feed, from, advance_soon);
  }

  void observe(const Status& status) {
    radio::Controller::Progress progress = {.filtered = kForever};
    for (const LogStatus& log : status.logs) {
      if (log.is_feed) progress.acked[log.name] = log.committed;
    }
    if (progress.acked.empty() && !status.logs.empty())
      throw BadInput("this graph has no feeds, so there is nothing to operate");
    if (status.nodes.empty() || progress.acked.empty()) return;  // A coordinator that has only just taken over.
    for (const radio::Input& input : correlator_.inputs) {
      progress.filtered = std::min(progress.filtered, status.nodes.at(input.filter_bank).report.round);
    }
    controller_.observe(std::move(progress));
  }

  // An order waits for a status that was asked for after it was typed, or it could be answered from older counts.
  void keep_up() {
    read_standard_input();
    controller_.advance();
    call_.emplace(session_.view(), Request{}, [this](const Answer& answer) {
      observe(answer.status);
      obey_typed();
      controller_.advance();
      session_.loop().after(std::max(kStatusPeriod, session_.view().plan().report_period()),
                            life_.guard([this] { keep_up(); }));
      call_.reset();
    });
  }

  void obey(const std::string& line) {
    if (const auto order = radio::Order::parse(line, correlator_)) controller_.obey(*order);
  }

  // A mistake here ends the command, before anything is logged.
  void obey_file(const std::string& path) {
    std::istringstream lines(read_file(path));
    std::size_t number = 1;
    for (std::string line; std::getline(lines, line); ++number) {
      try {
        obey(line);
      } catch (const BadInput& error) {
        throw BadInput(fmt::format("{}:{}: {}", path, number, error.what()));
      }
    }
  }

  void read_standard_input() {
    std::array<char, 64 * kKiB> chunk{};
    if (pollfd input = {STDIN_FILENO, POLLIN, 0}; poll(&input, 1, 0) == 1) {
      const ssize_t got = read(STDIN_FILENO, chunk.data(), chunk.size());
      typed_ += got > 0 ? std::string_view(chunk.data(), got) : "\n";
    }
  }

  // A mistake here must not end it, since the graph would stall.
  void obey_typed() {
    for (std::size_t end = 0; (end = typed_.find('\n')) != std::string::npos; typed_.erase(0, end + 1)) {
      try {
        obey(typed_.substr(0, end));
      } catch (const BadInput& error) {
        fmt::print(stderr, "{}\n", error.what());
      }
    }
  }

  ClientSession& session_;
  const radio::Correlator correlator_;
  radio::Controller controller_;
  std::optional<ControlCall> call_;
  std::string typed_;
  Lifetime life_;
};

int operate(const Options& options) {
  ClientSession session(options.cluster.resolve());
  session.await_observation();
  Console console(session, options);
  session.run_until([&] { return console.ended() || options.cluster.is_stopped(); });
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("--orders", options->orders, "Orders to obey before those on standard input")->type_name("FILE");
  app.add_option("--lead", options->lead_s, "Seconds by which the control feed is ahead of the antennas")
      ->capture_default_str()
      ->check(CLI::Range(0.001, 3600.0));
  app.footer(std::string("It runs until the observation ends. An order is a line:\n") + radio::kOrders);
  return [options] { return operate(*options); };
}

const Command kCommand(Group::radio, "operate", "Flag a correlator's dead antennas, and correct its gains and delays",
                       define);

}  // namespace
}  // namespace tidelock::cli

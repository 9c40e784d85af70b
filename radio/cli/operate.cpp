#include <poll.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/succession.hpp"
#include "cluster/live_run.hpp"
#include "linux/graph/load_graph.hpp"
#include "radio/cli/cluster_feeds.hpp"
#include "radio/correlator/controller.hpp"

namespace tidelock::cli {
namespace {

constexpr Duration kLastOrderPatience = 2s;
constexpr Duration kReadPeriod = 50ms;
constexpr Duration kSuccessorPatience = 1s;
constexpr std::size_t kMostWaiting = 4096;  // Lines.

struct Options {
  ClusterOptions cluster;
  std::string orders;
  radio::Now now = radio::Now::unstated;
  bool this_run_only = false;
};

const Plan& plan_with_the_feeds(ClientSession& session) {
  if (const Plan& plan = session.view().plan(); !plan.options.guest || plan.ended()) return plan;
  session.of_host().await_observation();
  return session.of_host().view().plan();
}

radio::Timekeeping timekeeping_of(const Plan& plan, radio::Now now, std::int64_t start_s) {
  const auto is_receiver = [](const auto& source) { return source.second.kind == SourceKind::receiver; };
  return {now, is_live_run(plan, start_s), std::ranges::any_of(plan.options.sources, is_receiver)};
}

// Its name, or an empty one if there is none. Nothing if the cluster does not answer.
std::optional<std::string> find_successor(ClientSession& session) {
  try {
    return successor_of(session, session.view().plan(), kSuccessorPatience);
  } catch (const Failure&) {
    return std::nullopt;
  }
}

// Connects a controller to a cluster and to the operator.
//
// It looks for a successor before it obeys an order, and again once status counts that as logged. A submission reads
// the orders again once it is listed (cli/common/guest_flags.hpp). So one of the two always sees the other.
class Console {
 public:
  Console(ClientSession& session, const Graph& graph, const Options& options, Duration began_at, std::string successor)
      : session_(session),
        loop_(session.loop()),
        is_recording_(graph.outputs.empty()),
        correlator_(radio::Correlator::in(graph)),
        minds_successor_(!options.this_run_only && !is_recording_),
        successor_(std::move(successor)),
        timekeeping_(timekeeping_of(plan_with_the_feeds(session), options.now, correlator_.observation.start)),
        feeds_(session, correlator_, std::bind_front(&Console::take, this), [this] { controller_.advance(); }),
        controller_(correlator_, feeds_.opener(), say, std::bind_front(&Console::complain, this), timekeeping_) {
    read_standard_input(began_at);
    keep_reading();
    // A mistake here ends the command, before anything is logged.
    if (options.orders.empty()) return;
    radio::for_each_line(read_file(options.orders), options.orders,
                         [&](radio::Words words) { from_file_.push_back(parse(words, began_at)); });
  }

  bool done() const {
    return input_ended_ && from_file_.empty() && typed_.empty() && controller_.idle() &&
           checked_end_ == controller_.logged_end();
  }
  bool must_look() const { return vetted_ < typed_.size() || checked_end_ < counted_end(); }
  void look_for_successor() {
    const std::size_t unvetted = typed_.size() - vetted_;
    const Round counted = counted_end();
    const std::optional<std::string> found = minds_successor_ ? find_successor(session_) : "";
    vetted_ += unvetted;
    if (!found) return session_.run_for(kReadPeriod);
    successor_ = *found;
    if (std::exchange(checked_end_, counted) == counted || successor_.empty()) return;
    complain(
        fmt::format("run {0} was submitted meanwhile, and may lack what was just logged; see `tidelock orders "
                    "--run {0}`, and give the orders to it too",
                    successor_));
  }
  bool run_ended() const { return feeds_.ended(); }
  bool input_ended() const { return input_ended_; }
  bool has_unlogged_orders() {
    read_standard_input(loop_.unix_time());
    return !typed_.empty() || !radio::words_of(unfinished_).empty() || !from_file_.empty() ||
           controller_.has_unlogged_orders();
  }
  bool mistaken() const { return mistaken_; }

 private:
  static void say(const std::string& line) {
    fmt::print("{}\n", line);
    std::fflush(stdout);
  }

  Round counted_end() const { return std::min(controller_.logged_end(), run_ended() ? kForever : control_end_); }

  void complain(const std::string& line) {
    fmt::print(stderr, "{}\n", line);
    mistaken_ = true;
  }

  radio::Order parse(radio::Words words, Duration given_at) const {
    if (is_recording_ && words[0] != "missing" && words[0] != "back")
      throw BadInput("a recording takes only `missing` and `back`; give other orders to its guests, with --run");
    radio::Order order = radio::Order::parse(words, correlator_, read_file);
    if (!order.frames.empty() && !successor_.empty()) {
      throw BadInput(fmt::format(
          "run {} follows this one, and would not get that order; give it to each, with `operate --this-run-only`",
          successor_));
    }
    order.given_at = given_at;
    return order;
  }

  // An order waits for a status that was asked for after it was typed, or it could be answered from older counts.
  void take(radio::Progress progress) {
    if (const auto control = progress.acked.find(correlator_.control); control != progress.acked.end())
      control_end_ = std::max(control_end_, control->second);
    controller_.observe(std::move(progress));
    controller_.compare_with_clock(loop_.unix_time());
    for (const radio::Order& order : std::exchange(from_file_, {})) controller_.obey(order);
    obey_typed();
    read_standard_input(loop_.unix_time());
    ripe_ = typed_.size();
  }

  // So that an order has its time even if the cluster does not answer.
  void keep_reading() {
    loop_.after(kReadPeriod, life_.guard([this] {
      if (typed_.size() < kMostWaiting) read_standard_input(loop_.unix_time());
      keep_reading();
    }));
  }

  void read_standard_input(Duration unix_time) {
    std::array<char, 64 * kKiB> chunk{};
    if (pollfd input = {STDIN_FILENO, POLLIN, 0}; !input_ended_ && poll(&input, 1, 0) == 1) {
      const ssize_t got = read(STDIN_FILENO, chunk.data(), chunk.size());
      input_ended_ = got <= 0;
      unfinished_ += input_ended_ ? "\n" : std::string_view(chunk.data(), got);
    }
    for (std::size_t end = 0; (end = unfinished_.find('\n')) != std::string::npos; unfinished_.erase(0, end + 1)) {
      if (auto words = radio::words_of(unfinished_.substr(0, end)); !words.empty())
        typed_.emplace_back(std::move(words), unix_time);
    }
  }

  // A mistake here must not end it, since it may be standing in for an antenna.
  void obey_typed() {
    for (; ripe_ > 0 && vetted_ > 0; --ripe_, --vetted_, typed_.pop_front()) {
      try {
        controller_.obey(parse(typed_.front().first, typed_.front().second));
      } catch (const BadInput& error) {
        complain(error.what());
      }
    }
  }

  ClientSession& session_;
  Loop& loop_;
  bool is_recording_;
  const radio::Correlator correlator_;
  bool minds_successor_;
  std::string successor_;
  Round control_end_ = 0;  // By status.
  Round checked_end_ = 0;  // Any successor is known to have the orders before this round.
  radio::Timekeeping timekeeping_;
  ClusterFeeds feeds_;
  radio::Controller controller_;
  std::vector<radio::Order> from_file_;
  std::string unfinished_;
  std::deque<std::pair<std::vector<std::string>, Duration>> typed_;  // Each line's words, and when it came.
  std::size_t ripe_ = 0;                                             // How many of those came before the last status.
  std::size_t vetted_ = 0;                                           // And before the last look for a successor.
  bool input_ended_ = false;
  bool mistaken_ = false;
  Lifetime life_;
};

int operate(const Options& options) {
  ClientSession session(options.cluster.resolve());
  const Duration began_at = session.loop().unix_time();
  session.await_observation();
  const Graph graph = session.graph();
  if (graph.feeds.empty()) throw BadInput("this graph has no feeds, so there is nothing to operate");
  const bool had_ended = !session.view().plan().under_way();
  Console console(session, graph, options, began_at, options.this_run_only ? "" : find_successor(session).value_or(""));
  const auto is_over = [&] { return console.done() || console.run_ended() || options.cluster.is_stopped(); };
  while (!is_over()) {
    session.run_until([&] { return is_over() || console.must_look(); }, kNever);
    if (console.must_look() && !options.cluster.is_stopped()) console.look_for_successor();
  }
  // An order may still be on its way down a pipe.
  session.run_until([&] { return console.has_unlogged_orders() || console.input_ended(); }, kLastOrderPatience);
  if (console.has_unlogged_orders()) throw Failure("the run has ended, and not every order was logged");
  if (had_ended && !console.input_ended()) throw Failure("the run has ended, and takes no orders");
  return console.mistaken() ? 2 : 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("--orders", options->orders, "Orders to obey before those on standard input")->type_name("FILE");
  app.add_option_function<std::string>(
         "--now",
         [options](const std::string& by) { options->now = by == "clock" ? radio::Now::clock : radio::Now::logs; },
         "What `now` is while the logs are behind: the clock for a live run, the logs for a recording")
      ->check(CLI::IsMember({"clock", "logs"}));
  app.add_flag("--this-run-only", options->this_run_only,
               "Give orders though the next correlator is submitted already");
  app.footer(std::string(
                 "It ends once its input has, every order is logged and no antenna is missing. An order is a line:\n") +
             radio::kOrders);
  return [options] { return operate(*options); };
}

const Command kCommand(Group::radio, "operate",
                       "Change a running correlator's scans, gains and delays, and flag antennas", define);

}  // namespace
}  // namespace tidelock::cli

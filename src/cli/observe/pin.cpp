#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/any_cluster.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/span_options.hpp"
#include "client/rerun_planner.hpp"
#include "cluster/directive.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  SpanOptions span;
  std::string name;
};

std::string describe_start(const Status& status, const Pin& pin) {
  if (pin.cut) return fmt::format("with the checkpoint before them, for now that of round {}", *pin.cut);
  const auto has_one = [&](const CutDirective& part) {
    return std::ranges::any_of(
        part.retained, [&](Round cut) { return cut >= pin.held.first && cut + status.kept.depth <= pin.span.first; });
  };
  if (!status.cuts.empty() && std::ranges::all_of(status.cuts, has_one))
    return "with a checkpoint that an export can start from; an audit in place has none just now";
  if (pin.held.first + status.kept.depth < pin.span.first && !missed_machine(status).empty())
    return "but the checkpoint before them may be on machines that are away";
  return "but the checkpoint before them is gone: they can be read and re-analysed, and not audited";
}

int pin(const Options& options) {
  AnyCluster cluster(options.cluster);
  ClientSession& session = cluster.ready_session();
  const Status before = session.ask({});  // It refuses a run that there is not.
  if (before.state == RunState::starting && !before.cannot_go_on.empty()) throw BadInput(kCannotStart);
  session.await_observation();
  const auto [from, to] = options.span.resolve_with_results(session.view().plan(), session.graph());
  const Rounds span{from.value_or(0), to.value_or(0)};
  const std::string name =
      name_of_run(options.name.empty() ? fmt::format("{}-{}", span.first, span.end) : options.name, {});
  const Status status = session.ask({.verb = Verb::pin, .name = name, .span = span});
  if (!status.pins.contains(name)) throw Failure("somebody has removed the pin already");
  fmt::print(stderr, "{}: rounds {} up to {} stay, {}\n", status.name, span.first, span.end,
             describe_start(status, status.pins.at(name)));
  fmt::print("{}\n", name);
  return 0;
}

int unpin(const Options& options) {
  AnyCluster cluster(options.cluster);
  ClientSession& session = cluster.ready_session();
  const Status status = session.run_status();
  if (!status.pins.contains(options.name))
    throw BadInput(fmt::format("run {} has no pin named {}; `tidelock status` lists them", status.name, options.name));
  session.ask({.verb = Verb::unpin, .run = status.run, .name = options.name});
  return 0;
}

Action define_pin(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  options->span.add_to(app);
  for (const char* option : {"--from", "--to"}) app.get_option(option)->required();
  app.add_option("--name", options->name, "The pin's name, which is printed (default: its rounds)")->type_name("PIN");
  app.footer("The rounds may be still to come. A run that has a pin cannot be deleted.");
  return [options] { return pin(*options); };
}

Action define_unpin(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("pin", options->name, "The pin's name")->required();
  options->cluster.add_to(app);
  app.footer("Rounds that retention has passed are deleted at once.");
  return [options] { return unpin(*options); };
}

const Command kPin(Group::observe, "pin", "Keep a span of rounds, whatever --retain says", define_pin);
const Command kUnpin(Group::observe, "unpin", "Let a pinned span go", define_unpin);

}  // namespace
}  // namespace tidelock::cli

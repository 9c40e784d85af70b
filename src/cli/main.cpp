#include <fmt/format.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>

#include "cli/command.hpp"
#include "cli/help.hpp"
#include "core/error.hpp"
#include "linux/host/source_environment.hpp"
#include "linux/network/handshake.hpp"
#include "linux/os/fd.hpp"
#include "linux/os/messages.hpp"

namespace tidelock::cli {

Command::Command(Group group, const char* name, const char* summary, Action (*define)(CLI::App&))
    : group(group), name(name), summary(summary), define(define) {
  all().push_back(this);
}

std::vector<const Command*>& Command::all() {
  static std::vector<const Command*> commands;
  return commands;
}

namespace {

const char* heading(Group group) {
  switch (group) {
    case Group::observe: return "Observing";
    case Group::graph: return "Trying a graph, with no cluster";
    case Group::cluster: return "Keeping a cluster";
    case Group::archive: return "Archives";
    case Group::radio: return "Radio astronomy";
    case Group::hidden: break;
  }
  return "";
}

int dispatch(int argc, char** argv) {
  CLI::App app("Runs a graph of processes across machines in lockstep logical rounds.", "tidelock");
  app.require_subcommand(1);
  app.set_version_flag("--version",
                       fmt::format("tidelock {} (wire version {})", TIDELOCK_VERSION, tidelock::wire_version()));
  app.failure_message(explain_usage);
  std::map<const CLI::App*, Action> actions;
  std::ranges::sort(Command::all(), {},
                    [](const Command* c) { return std::pair(c->group, std::string_view(c->name)); });
  // To declare every command's options takes a fifth of a short command's time.
  const auto is_named = [&](const Command* command) { return argc > 1 && std::string_view(argv[1]) == command->name; };
  const bool is_any_named = std::ranges::any_of(Command::all(), is_named);
  for (const Command* command : Command::all()) {
    CLI::App* options = app.add_subcommand(command->name, command->summary)->group(heading(command->group));
    if (!is_any_named || is_named(command)) actions[options] = command->define(*options);
  }
  add_examples(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  const int code = actions.at(app.get_subcommands().front())();
  // Left to the exit, a failure would go unseen, and `key new > key` on a full disk would seem to have worked.
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) throw Failure("cannot write the output: " + error_text());
  return code;
}

}  // namespace
}  // namespace tidelock::cli

int main(int argc, char** argv) {
  tidelock::never_fail_on_messages();
  tidelock::let_output_wait();
  try {
    spdlog::set_default_logger(spdlog::stderr_logger_mt("tidelock"));
    spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
    if (tidelock::SourceEnvironment::of_this_process() != nullptr)
      prctl(PR_SET_NAME, "tidelock");  // See kRunningProgram.
    return tidelock::cli::dispatch(argc, argv);
  } catch (const tidelock::BadInput& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "tidelock: {}\n", error.what());
    return 1;
  }
}

#include <fmt/format.h>
#include <sys/ioctl.h>

#include <csignal>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/cluster/last_status.hpp"
#include "watch/terminal_view.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  bool json = false;
  bool watch = false;
  bool no_links = false;

  bool prints_links() const { return json && !no_links; }
};

void print(Status status, const Options& options) {
  if (options.no_links) status.links.clear();
  fmt::print("{}", options.json ? to_json(status) + "\n" : to_text(status));
  std::fflush(stdout);
}

// Every link of a large graph costs the coordinator far more than the rest.
Request question(bool shows_links) { return shows_links ? Request{} : Request{.links_of = kNoLinks}; }

Status fetch(const Options& options) {
  const ClusterOptions& cluster = options.cluster;
  const ClusterAccess access = cluster.resolve();
  return cluster.is_stopped() ? load_last_status(cluster) : ClientSession(access).ask(question(options.prints_links()));
}

// The terminal's spare screen, for as long as this exists.
struct Screen {
  Screen() { fmt::print("\033[?1049h\033[?25l"); }
  ~Screen() { std::fputs("\033[?25h\033[?1049l", stdout); }

  void show(const TerminalView& view, const std::string& silence) const {
    winsize size{};
    ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
    const auto lines = view.draw(size.ws_col > 0 ? size.ws_col : 80, size.ws_row > 0 ? size.ws_row : 24, silence);
    fmt::print("\033[H\033[K{}\033[J", fmt::join(lines, "\n\033[K"));
    std::fflush(stdout);
  }
};

// Until it is interrupted, or the cluster in --dir has gone. Into a file or a pipe, it prints one status after another.
void watch(const Options& options, Status& status) {
  struct Interrupted {};
  ClientSession session(options.cluster.resolve());
  for (const int signal : {SIGINT, SIGTERM}) session.loop().on_signal(signal, [] { throw Interrupted{}; });
  std::optional<Screen> screen;
  if (!options.json && isatty(STDOUT_FILENO) != 0) screen.emplace();
  TerminalView view;
  try {
    for (; !options.cluster.is_stopped(); session.run_for(screen ? 500ms : 1s)) {
      std::string silence;
      try {
        view.update(status = session.ask(question(screen || options.prints_links()), 2s));
      } catch (const Failure& failure) {
        silence = failure.what();
      }
      if (screen) screen->show(view, silence);
      if (!screen) silence.empty() ? print(status, options) : fmt::print(stderr, "{}\n", silence);
    }
    status = load_last_status({.dir = options.cluster.dir, .run = {.run = status.run}});
  } catch (const Interrupted&) {
  }
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_flag("--json", options->json, "Print everything, as JSON");
  app.add_flag("--no-links", options->no_links, "But leave out the links, which are most of a large graph's")
      ->needs("--json");
  app.add_flag("--watch", options->watch, "Keep showing it, until Ctrl-C");
  return [options] {
    Status status = fetch(*options);
    if (options->watch && !options->cluster.is_stopped()) watch(*options, status);
    print(status, *options);
    return 0;
  };
}

const Command kCommand(Group::observe, "status", "Show the cluster as it is now", define);

}  // namespace
}  // namespace tidelock::cli

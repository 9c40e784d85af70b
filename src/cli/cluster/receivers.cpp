#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <csignal>

#include "cli/command.hpp"
#include "linux/disk/folder.hpp"
#include "linux/disk/private_folder.hpp"
#include "linux/host/receiver_service.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  std::string dir;
  bool for_agent = false;
};

int serve(const Options& options) {
  constexpr Duration kLongestShutdown = 30s;
  if (options.for_agent && or_fail(fork(), "leave the agent") != 0) return 0;  // Its child would die with it.
  prctl(PR_SET_NAME, "tidelock");                                              // See kRunningProgram.
  std::signal(SIGPIPE, SIG_IGN);
  if (!options.for_agent) make_private(options.dir);
  Folder folder(std::filesystem::path(options.dir) / kStreamsFolder);
  if (!folder.try_lock()) {
    if (options.for_agent) return 0;
    spdlog::info("another `tidelock receivers` serves {}; waiting for it to end", options.dir);
    while (!folder.try_lock()) {
    }
  }

  EventLoop loop;
  std::optional<ReceiverService> service;
  for (const int signal : {SIGINT, SIGTERM}) {
    loop.on_signal(signal, [&] {
      service->shut_down();
      loop.after(kLongestShutdown, [&] { loop.stop(); });
    });
  }
  service.emplace(loop, options.dir);
  const Ticker ticker(loop, 500ms, [&] {
    const bool is_needed = service->has_jobs() || (service->has_streams() && Folder::is_locked(options.dir));
    if (options.for_agent && !is_needed) service->shut_down();
  });
  loop.run();
  if (service->has_samples_in_memory()) {
    throw Failure("the disk of " + options.dir +
                  " has not taken all the samples; make room and start this again before the machine restarts");
  }
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--dir", options->dir, "The folder of this machine's agent")->required()->type_name("DIR");
  app.add_flag("--for-agent", options->for_agent)->group("");
  app.footer("It needs no etcd, and goes on while the agent is stopped. An agent that finds none starts one.");
  return [options] { return serve(*options); };
}

const Command kCommand(Group::cluster, "receivers", "Keep one machine's receivers running", define);

}  // namespace
}  // namespace tidelock::cli

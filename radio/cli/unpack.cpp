#include "radio/cli/frame_flags.hpp"
#include "radio/cli/intake.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  FrameFlags frames;
  PacketFlags packets;
};

int unpack(const Options& options) {
  EventLoop loop;
  Intake intake(options.packets, false);
  const Graph graph = options.frames.load();
  const auto receiver =
      options.packets.make_receiver(graph, options.frames.from, options.frames.round_bytes(graph), false);
  radio::Backlog& backlog = receiver->backlog();
  Round next = options.frames.from;
  const Ticker printer(loop, 2ms, [&] {
    while (next < backlog.ready()) {
      const Round count = std::min<Round>(backlog.ready() - next, radio::divide_up(kMiB, backlog.round_bytes()));
      write_fully(STDOUT_FILENO, backlog.frames(next, count).view());
      backlog.forget_before(next += count);
    }
    if (intake.ended()) loop.stop();
  });
  const Ticker reporter(loop, 1s, [&] { intake.report_trouble(); });
  intake.start(loop, *receiver);
  loop.run();
  intake.report_end();
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->frames.add_to(app);
  options->packets.add_to(app);
  return [options] { return unpack(*options); };
}

const Command kCommand(Group::radio, "unpack", "Print the frames that `receive` would log", define);

}  // namespace
}  // namespace tidelock::cli

#include "radio/cli/script.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <fstream>

#include "linux/disk/file_io.hpp"

namespace tidelock::cli {

void Script::note(const Pipeline& pipeline) const {
  Words commands;
  for (const Words& words : pipeline) commands.push_back(fmt::format("{}", fmt::join(words, " ")));
  std::ofstream(log_, std::ios::app) << fmt::format("$ {}\n", fmt::join(commands, " | "));
}

void Script::start(const Pipeline& pipeline) {
  note(pipeline);
  Fd input;
  for (const Words& words : pipeline) {
    Pipe to_next = &words == &pipeline.back() ? Pipe{} : make_pipe();
    const ProcessOptions options = {.argv = words, .input = input.get(), .output = to_next.writing.get(), .log = log_};
    processes_.emplace_back(loop_, options, [this, words](ExitStatus status) {
      --running_;
      loop_.stop();
      if (!status.ok())
        throw Failure(fmt::format("`{}` {}; see {}", fmt::join(words, " "), status.text(), log_.string()));
    });
    ++running_;
    input = std::move(to_next.reading);
  }
}

void Script::wait() {
  while (busy()) loop_.run();
}

void Script::sleep(Duration duration) {
  const Time end = loop_.now() + duration;
  loop_.after(duration, [this] { loop_.stop(); });
  while (loop_.now() < end) loop_.run();
}

std::optional<std::string> Script::output_of(const Words& words) {
  note({words});
  const Fd output(or_fail(memfd_create("output", MFD_CLOEXEC), "keep a program's output"));
  std::optional<ExitStatus> status;
  const Process process(loop_, {.argv = words, .output = output.get(), .log = log_}, [&](ExitStatus ended) {
    status = ended;
    loop_.stop();
  });
  while (!status) loop_.run();
  if (!status->ok()) return std::nullopt;
  return std::string(read_up_to(output, 0, lseek(output.get(), 0, SEEK_END), 0).text());
}

}  // namespace tidelock::cli

// `ms` and `picture` live in a second program, in radio/ms, so that this one stays light.
#include <unistd.h>

#include "cli/command.hpp"
#include "linux/os/process.hpp"

namespace tidelock::cli {
namespace {

int hand_over(const CLI::App& app) {
  std::vector<std::string> words = app.remaining();
  words.insert(words.begin(), {std::filesystem::path(self_exe()).replace_filename("tidelock-ms"), app.get_name()});
  std::vector<char*> argv;
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  return or_fail(execv(argv[0], argv.data()), "run " + words[0] + ", which is built where casacore is installed");
}

Action define(CLI::App& app) {
  app.prefix_command()->set_help_flag();
  return [&app] { return hand_over(app); };
}

const Command kMs(Group::radio, "ms", "Write a correlator's output as Measurement Sets", define);
const Command kPicture(Group::radio, "picture", "Draw a FITS image of the sky as a PNG file", define);

}  // namespace
}  // namespace tidelock::cli

#include "cli/help.hpp"

#include <fmt/format.h>

#include <optional>

#include "core/suggest.hpp"

namespace tidelock::cli {
namespace {

struct Example {
  std::string_view command;  // Empty for the program itself.
  std::string_view line;
};

constexpr Example kExamples[] = {
    {"", "tidelock demo --dir demo"},
    {"", "tidelock run graph.toml --dir night --rounds 100000"},
    {"", "tidelock read --dir night out > out.bin"},
    {"", "tidelock run --help"},
    {"agent", "tidelock agent --etcd http://etcd0:2379 --key key --name m0 --dir /data/tidelock --listen 0.0.0.0:7420"},
    {"audit", "tidelock audit archive"},
    {"audit", "tidelock audit archive --trust observatory.pem --from 40000 --to 80000"},
    {"audit", "tidelock audit --etcd http://etcd0:2379 --key key --run dusk --from 40000 --to 80000"},
    {"check", "tidelock check graph.toml --round-trip 200us --machines 8"},
    {"correlator", "tidelock correlator --inputs 24 --channels 64 --simulate > graph.toml"},
    {"delete", "tidelock delete --etcd http://etcd0:2379 --key key --run dusk"},
    {"demo", "tidelock demo --dir demo"},
    {"digitise", "tidelock sky graph.toml ant0 | tidelock digitise graph.toml --to 127.0.0.1:7148"},
    {"dump", "tidelock dump burst --dir night --from 2027-03-01T14:00:02.5 --to 2027-03-01T14:00:04"},
    {"trigger", "tidelock trigger --etcd http://etcd0:2379 --key key pulse_finder --to /shared/bursts"},
    {"drain", "tidelock drain --etcd http://etcd0:2379 --key key m17"},
    {"export", "tidelock export --dir night archive"},
    {"export", "tidelock export --dir night pulse --from 40000 --to 80000 --sign observatory.key"},
    {"feed", "tidelock feed --dir night dish0 < frames.bin"},
    {"feed", "receiver | tidelock feed --etcd http://etcd0:2379 --key key dish0 --from 120000"},
    {"forget", "tidelock forget --etcd http://etcd0:2379 --key key m17"},
    {"import", "tidelock import archive --etcd http://etcd0:2379 --key key --trust observatory.pem"},
    {"ms", "tidelock read --dir night visibilities | tidelock ms graph.toml --to night.ms"},
    {"operate", "tidelock operate --dir night --orders orders.txt"},
    {"orders", "tidelock orders --dir night > solution.txt"},
    {"picture", "tidelock picture sky-image.fits --to sky.png"},
    {"read", "tidelock read --dir night out --from 1000 --to 2000 > out.bin"},
    {"read", "tidelock read --etcd http://etcd0:2379 --key key out --follow | sha256sum"},
    {"rebalance", "tidelock rebalance --etcd http://etcd0:2379 --key key"},
    {"receivers", "tidelock receivers --dir /data/tidelock"},
    {"receive", "tidelock receive --dir night ant0 --listen 0.0.0.0:7148 --sender 10.8.0.1"},
    {"receive",
     "tidelock receive --dir night m000h --format spead --listen 239.10.0.8+7:7148 --sender 10.8.0.1 --sync-time "
     "1803891600"},
    {"recover", "tidelock recover --etcd http://etcd0:2379 --key key --machines 600"},
    {"pause", "tidelock pause --etcd http://etcd0:2379 --key key"},
    {"pause", "tidelock pause --etcd http://etcd0:2379 --key key --undo --machines 598"},
    {"switch",
     "tidelock switch --etcd http://etcd0:2379 --key key --at 2027-03-01T14:00:00 --next core wide wide.toml"},
    {"switch", "tidelock switch --dir night --at now --next sky sky2 sky2.toml --next core core2 core2.toml"},
    {"pin", "tidelock pin --etcd http://etcd0:2379 --key key --from 2027-03-01T14:07:31 --to 2027-03-01T14:07:33"},
    {"reference", "tidelock reference graph.toml --rounds 1000 --output out | sha256sum"},
    {"replay", "tidelock replay archive --dir again"},
    {"replay", "tidelock replay --etcd http://etcd0:2379 --key key --run dusk --name finer --graph finer.toml"},
    {"run", "tidelock run graph.toml --dir night --rounds 100000"},
    {"run", "tidelock run graph.toml --dir trial --machines 8 --rate max --synthetic 1 --http 127.0.0.1:8080"},
    {"runs", "tidelock runs --etcd http://etcd0:2379 --key key"},
    {"seal", "tidelock seal --etcd http://etcd0:2379 --key key dish0 --accept-loss"},
    {"sky", "tidelock sky graph.toml ant0 --rate 20000 | tidelock feed --dir night ant0"},
    {"spectrum", "tidelock spectrum --dir night --http 127.0.0.1:8081"},
    {"status", "tidelock status --dir night --watch"},
    {"status", "tidelock status --etcd http://etcd0:2379 --key key --json | jq .outputs"},
    {"stop", "tidelock stop --dir night"},
    {"submit", "tidelock submit graph.toml --etcd http://etcd0:2379 --key key --machines 600 --name dusk"},
    {"trace", "tidelock trace --dir night --seconds 10 > clocks.jsonl"},
    {"unpack", "tidelock unpack --format spead --pcap digitiser.pcap --polarisation 1 --wide > samples.bin"},
    {"unpin", "tidelock unpin --etcd http://etcd0:2379 --key key --run dusk burst"},
    {"vdif", "tidelock vdif graph.toml --thread 1 < recording.vdif > frames.bin"},
    {"verify-stage", "tidelock verify-stage graph.toml --stage moving_average"},
};

std::vector<std::string> names_in(const CLI::App& app, bool of_options) {
  std::vector<std::string> names;
  if (of_options) {
    for (const CLI::Option* option : app.get_options()) {
      if (option->nonpositional()) names.push_back(option->get_name());
    }
    return names;
  }
  for (const CLI::App* command : app.get_subcommands({})) {
    if (!command->get_group().empty()) names.push_back(command->get_name());
  }
  std::ranges::sort(names);
  return names;
}

void add_examples_of(CLI::App& app, std::string_view command) {
  std::string lines;
  for (const Example& example : kExamples) {
    // A build may lack some commands.
    const std::string_view used = example.line.substr(example.line.find(' ') + 1);
    if (command.empty() && std::ranges::count(names_in(app, false), used.substr(0, used.find(' '))) == 0) continue;
    if (example.command == command) lines += fmt::format("\n  {}", example.line);
  }
  const std::string footer = app.get_footer();
  if (!lines.empty()) app.footer(footer + (footer.empty() ? "" : "\n\n") + "Examples:" + lines);
}

// A word that nothing took is the likeliest cause of any error: a mistyped option also leaves a required one missing.
std::optional<std::string> explain_leftover(const CLI::App& app) {
  for (const std::string& leftover : app.remaining()) {
    const bool is_option = leftover.starts_with("--");
    const std::string word = leftover.substr(0, leftover.find('='));
    const std::vector<std::string> known = names_in(app, is_option);
    if (known.empty() || word == "--") continue;
    return fmt::format("there is no {} '{}'; {}", is_option ? "option" : "command", word, suggest(word, known));
  }
  return std::nullopt;
}

}  // namespace

void add_examples(CLI::App& program) {
  for (CLI::App* command : program.get_subcommands({})) add_examples_of(*command, command->get_name());
  add_examples_of(program, "");
}

std::string explain_usage(const CLI::App* program, const CLI::Error& error) {
  std::string path;
  for (const CLI::App* app = program;; app = app->get_subcommands().front()) {
    path += (path.empty() ? "" : " ") + app->get_name();
    if (const auto problem = explain_leftover(*app)) return fmt::format("{}: {}\n", path, *problem);
    if (app->get_subcommands().empty()) return fmt::format("{0}: {1}; see `{0} --help`\n", path, error.what());
  }
}

}  // namespace tidelock::cli

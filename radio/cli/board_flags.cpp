#include "radio/cli/board_flags.hpp"

#include <dlfcn.h>
#include <sys/stat.h>

#include <filesystem>

#include "core/checksum.hpp"
#include "core/receiver_command.hpp"
#include "linux/graph/load_graph.hpp"
#include "linux/host/source_environment.hpp"
#include "linux/streams/stream_places.hpp"
#include "radio/correlator/correlator.hpp"

namespace tidelock::cli {
namespace {

constexpr const char* kSpectraVariable = "TIDELOCK_SPECTRA";
constexpr const char* kFormatHashVariable = "TIDELOCK_FORMAT_SHA256";

const char* source_setting(const char* name) { return std::getenv(name); }  // NOLINT(*mt-unsafe)

std::string hash_of_format(const std::string& path) {
  const std::string code = read_file(path);
  return sha256(std::as_bytes(std::span(code)));
}

// In a folder like /tmp, others can add names but cannot replace ours.
bool may_others_change(const std::filesystem::path& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) < 0) return false;
  if (status.st_uid != geteuid() && status.st_uid != 0) return true;
  if (S_ISLNK(status.st_mode) || (S_ISDIR(status.st_mode) && (status.st_mode & S_ISVTX) != 0)) return false;
  const bool is_own_group = status.st_gid == getegid() || status.st_gid == 0;
  return (status.st_mode & (is_own_group ? S_IWOTH : S_IWOTH | S_IWGRP)) != 0;
}

void refuse_others_format(const std::filesystem::path& file) {
  std::error_code ignored;
  for (const std::filesystem::path& way : {file, weakly_canonical(file, ignored)}) {
    for (std::filesystem::path step = way; step.has_relative_path(); step = step.parent_path()) {
      if (!may_others_change(step)) continue;
      throw BadInput(
          fmt::format("the packet plugin {} could read the key, and another user can change {}; put it "
                      "where only root and the agents' user can write",
                      file.string(), step.string()));
    }
  }
}

}  // namespace

void BoardFlags::add_to(CLI::App& app) {
  app.add_option("--shape", shape,
                 "Of a board's feed, if no correlator says: its name, or INPUT-LAST,BAND-LAST,SAMPLES")
      ->envname("TIDELOCK_SHAPE");
}

radio::Shape BoardFlags::resolve(const Graph& graph) const {
  if (!radio::Correlator::is_in(graph)) return shape.empty() ? radio::Shape{} : radio::parse_shape(shape);
  const auto correlator = radio::Correlator::in(graph);
  if (shape.find(',') != std::string::npos) {
    const radio::Shape given = radio::parse_shape(shape);
    radio::insist(
        correlator.boards.empty() ? given.lanes() == 1
        : feed.empty()            ? std::ranges::count(correlator.boards, given, &radio::Board::shape) > 0
                                  : correlator.board_named(feed).shape == given,
        fmt::format("--shape {} is not that of the graph's feed; leave it out, or give the feed's name", shape));
    return given;
  }
  const std::string& name = feed.empty() ? shape : feed;
  if (correlator.boards.empty()) return {};
  radio::insist(!name.empty(), fmt::format("say which board it is, as with --shape {}", correlator.boards[0].name));
  return correlator.board_named(name).shape;
}

CLI::Validator is_packet_format() {
  const auto check = [](const std::string& word) {
    return word == "vdif" || word == "spead" || word.ends_with(".so")
               ? ""
               : word + " is neither vdif, spead nor a plugin's FILE.so";
  };
  return {check, ""};
}

const radio::PacketFormat& load_packet_format(const std::string& path) {
  const std::filesystem::path file = std::filesystem::absolute(path);
  if (source_setting(kStreamVariable) != nullptr || SourceEnvironment::of_this_process() != nullptr)
    refuse_others_format(file);
  if (const char* hash = source_setting(kFormatHashVariable); hash != nullptr && hash != hash_of_format(path)) {
    throw BadInput("the packet plugin " + path +
                   " is not the build that the graph was written with; put that back, or "
                   "write the graph again and `switch` to it");
  }
  void* library = dlopen(file.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) throw BadInput(fmt::format("cannot load the format: {}", dlerror()));  // NOLINT(*mt-unsafe)
  auto* format = reinterpret_cast<const radio::PacketFormat* (*)()>(dlsym(library, "tidelock_packet_format_1"));
  if (format == nullptr)
    throw BadInput(path +
                   " has no packet format of this release; end it with TIDELOCK_PACKET_FORMAT(), and build it again");
  return *format();
}

std::string with_source_settings(const std::string& command, bool is_channelised) {
  if (command.empty()) return command;
  std::string settings = is_channelised ? fmt::format("export {}=1; ", kSpectraVariable) : "";
  const std::vector<std::string> words = words_of_command(command);
  const auto option = std::ranges::adjacent_find(words, [](const std::string& name, const std::string& path) {
    std::error_code ignored;
    return name == "--format" && path.starts_with('/') && std::filesystem::is_regular_file(path, ignored);
  });
  // With several formats, the shell chooses.
  if (option != words.end() && std::ranges::count(words, "--format") == 1)
    settings += fmt::format("export {}={}; ", kFormatHashVariable, hash_of_format(*std::next(option)));
  return settings + command;
}

bool is_source_of_spectra() { return source_setting(kSpectraVariable) != nullptr; }

}  // namespace tidelock::cli

#include "radio/cli/board_flags.hpp"

#include <dlfcn.h>

#include <filesystem>

#include "radio/correlator/correlator.hpp"

namespace tidelock::cli {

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
  void* library = dlopen(std::filesystem::absolute(path).c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) throw BadInput(fmt::format("cannot load the format: {}", dlerror()));  // NOLINT(*mt-unsafe)
  auto* format = reinterpret_cast<const radio::PacketFormat* (*)()>(dlsym(library, "tidelock_packet_format_1"));
  if (format == nullptr)
    throw BadInput(path +
                   " has no packet format of this release; end it with TIDELOCK_PACKET_FORMAT(), and build it again");
  return *format();
}

}  // namespace tidelock::cli

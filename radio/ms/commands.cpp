// The commands that `tidelock` hands over to `tidelock-ms`.
#include <fmt/format.h>

#include <cstdio>
#include <filesystem>

#include "cli/command.hpp"
#include "linux/graph/load_graph.hpp"
#include "radio/ms/conversion.hpp"
#include "radio/ms/picture.hpp"

namespace tidelock::cli {
namespace {

struct SetOptions {
  std::string graph;
  std::string to;
  Round from = 0;
  std::size_t edge = 0;
};

int write_set(const SetOptions& options) {
  const auto correlator = radio::Correlator::in(load_graph(options.graph).graph);
  if (std::filesystem::exists(options.to)) throw BadInput(options.to + " exists; remove it, or name another");
  radio::Integrations integrations(correlator, options.from);
  std::optional<radio::MeasurementSet> writer;
  std::uint64_t written = 0;
  std::vector<std::byte> frame(correlator.frame_bytes);
  std::size_t got = 0;
  while ((got = std::fread(frame.data(), 1, frame.size(), stdin)) == frame.size()) {
    const radio::Integration* integration = integrations.add(frame);
    if (integration == nullptr) continue;
    if (!writer) writer.emplace(options.to, radio::describe(correlator));
    writer->add(radio::rows_of(correlator, *integration, options.edge));
    ++written;
  }
  if (std::ferror(stdin) != 0) throw Failure("cannot read standard input");
  if (got != 0)
    throw BadInput(fmt::format("the input ends inside a frame; is it output '{}' of this graph?", correlator.output));
  if (written == 0) {
    throw BadInput(fmt::format("the input holds no whole integration; the first is complete by round {}",
                               correlator.first_slice(1)));
  }
  fmt::print(stderr, "{}: {} integrations of {} inputs in {} channels\n", options.to, written, correlator.inputs.size(),
             correlator.channels);
  return 0;
}

Action define_ms(CLI::App& app) {
  const auto options = std::make_shared<SetOptions>();
  app.add_option("graph", options->graph, "The correlator's graph file")->required();
  app.add_option("--to", options->to, "The Measurement Set to make")->required();
  app.add_option("--from", options->from, "The round that standard input begins with")->check(is_round());
  app.add_option("--flag-edges", options->edge, "Flag this many channels at each end of the band");
  return [options] { return write_set(*options); };
}

struct PictureOptions {
  std::string image;
  std::string sky;
  std::string to;
};

Action define_picture(CLI::App& app) {
  const auto options = std::make_shared<PictureOptions>();
  app.add_option("image", options->image, "A FITS image, such as WSClean makes")->required();
  app.add_option("--to", options->to, "The PNG file to write")->required();
  app.add_option("--sky", options->sky, "Draw a ring around each source in this file");
  return [options] {
    const auto sky = options->sky.empty() ? radio::SkyModel() : radio::parse_sky(read_file(options->sky), options->sky);
    radio::draw_picture(options->image, sky, options->to);
    return 0;
  };
}

const Command kMs(Group::radio, "ms", "Write a correlator's output, from standard input, as a Measurement Set",
                  define_ms);
const Command kPicture(Group::radio, "picture", "Draw a FITS image of the sky as a PNG file", define_picture);

}  // namespace
}  // namespace tidelock::cli

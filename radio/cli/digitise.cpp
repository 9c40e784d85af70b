#include <fmt/format.h>

#include <numeric>
#include <random>
#include <thread>

#include "radio/cli/frame_flags.hpp"
#include "radio/cli/packet_flags.hpp"
#include "radio/cli/udp.hpp"
#include "radio/cli/vdif_flags.hpp"
#include "radio/packets/meerkat.hpp"
#include "radio/packets/vdif_packets.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  FrameFlags frames;
  VdifFlags stream;
  std::size_t packet_inputs = 0;
  std::string format = "vdif";
  std::vector<std::string> to;
  std::string interface;
  radio::MeerkatOptions meerkat;
  std::optional<std::uint16_t> station;
  double rate = 0;
  double lose = 0;
  bool evenly = false;
};

struct Packetiser {
  std::size_t values = 0;  // In a packet. They divide a round, so the stream can begin and end at any.
  radio::Position second_bytes = 0;
  std::function<Buffer(radio::Position, ByteView)> make;
};

// A packet has one block of one band, and as many of the board's inputs as was asked, or as fit in 8 KiB.
Packetiser own_packetiser(const Options& options, const radio::VdifOptions& stream) {
  constexpr std::size_t kUsualSamples = 4096;
  radio::Shape shape = stream.shape;
  if (shape.block == 1 && shape.lanes() == 1) shape.block = std::gcd(stream.round_bytes / 2, kUsualSamples);
  const std::size_t inputs = options.packet_inputs != 0
                                 ? options.packet_inputs
                                 : std::gcd(shape.inputs, radio::divide_up(kUsualSamples, shape.block));
  if (shape.inputs % inputs != 0) throw BadInput("give --packet-inputs a number that divides the board's inputs");
  const radio::PacketFormat& format = load_packet_format(options.format);
  const double samples_per_s =
      stream.samples_per_s != 0 ? stream.samples_per_s : static_cast<double>(stream.sample_rate);
  const auto make = [=, &format, &options, start = *stream.start](radio::Position position, ByteView values) {
    const std::size_t block = position / sizeof(radio::Sample) / shape.block;
    const std::size_t lane = block % shape.lanes();
    const radio::Payload payload = {.station = options.station.value_or(0),
                                    .first_input = shape.first_input + lane % shape.inputs,
                                    .inputs = inputs,
                                    .first_band = shape.first_band + lane / shape.inputs,
                                    .second = start,
                                    .first_sample = block / shape.lanes() * shape.block,
                                    .samples = shape.block};
    const std::vector<std::byte> packet =
        format.write(payload, {reinterpret_cast<const radio::Sample*>(values.data()), inputs * shape.block});
    if (packet.empty())
      throw BadInput(
          fmt::format("{} writes no packet of {} inputs and {} samples", options.format, inputs, shape.block));
    return Buffer::build(packet.size(), [&](std::span<std::byte> bytes) { std::ranges::copy(packet, bytes.begin()); });
  };
  return {inputs * shape.block * sizeof(radio::Sample),
          std::llround(samples_per_s * static_cast<double>(shape.lanes() * sizeof(radio::Sample))), make};
}

// Each lane is a thread.
Packetiser board_packetiser(radio::VdifHeader first, const radio::Shape& shape, radio::Position second_bytes) {
  const auto bytes = static_cast<radio::Position>(shape.block * sizeof(radio::Sample));
  const auto lanes = static_cast<radio::Position>(shape.lanes());
  if (bytes % 8 != 0 || second_bytes % bytes != 0 || first.thread + shape.lanes() > 1024) {
    throw BadInput(
        fmt::format("VDIF has at most 1024 threads, and frames of whole words that divide a second; "
                    "this board has {} lanes, and packets of {} samples",
                    lanes, shape.block));
  }
  const auto make = [=](radio::Position position, ByteView values) {
    const std::size_t lane = position / bytes % lanes;
    radio::VdifHeader header = first;
    header.thread += lane % shape.inputs * shape.bands + lane / shape.inputs;
    return radio::make_vdif_packet_with_rate(header, second_bytes, position / bytes / lanes * bytes, values);
  };
  return {static_cast<std::size_t>(bytes), second_bytes * lanes, make};
}

Packetiser packetiser_for(const Options& options, const radio::VdifOptions& stream) {
  if (stream.sample_rate == 0) throw BadInput("name a correlator's graph, or give --sample-rate");
  if (options.format == "spead") {
    if (stream.shape.lanes() > 1) throw BadInput("a board sends VDIF, or packets that a plugin writes");
    if (stream.choice.real == false)
      throw BadInput("a MeerKAT digitiser's samples are real; write the graph with --real");
    const std::uint64_t digitiser = options.station.value_or(options.meerkat.polarisation);
    if (digitiser % 2 != options.meerkat.polarisation)
      throw BadInput("the lowest bit of a MeerKAT digitiser's --station is its --polarisation");
    return {std::gcd(stream.round_bytes, 4096U), static_cast<radio::Position>(stream.sample_rate),
            std::bind_front(radio::make_meerkat_packet, options.meerkat, digitiser)};
  }
  if (!stream.start) throw BadInput("name a correlator's graph, or give --start");
  if (options.format != "vdif") return own_packetiser(options, stream);
  radio::VdifHeader first = radio::VdifHeader::at(*stream.start);
  first.format.parts = stream.choice.real == true ? 1 : 2;
  first.format.station = options.station.value_or(0);
  first.thread = stream.choice.thread;
  const std::uint64_t second_bytes = stream.sample_rate * first.format.parts;
  if (stream.shape.lanes() > 1)
    return board_packetiser(first, stream.shape, static_cast<radio::Position>(second_bytes));
  const std::size_t values = std::gcd(std::gcd(stream.round_bytes, second_bytes), 8192U);
  if (values % 8 != 0 || second_bytes / values > 1 << 24) {
    throw BadInput(fmt::format("no VDIF frame fits both a round of {} bytes and a second of {}", stream.round_bytes,
                               second_bytes));
  }
  return {values, static_cast<radio::Position>(second_bytes),
          std::bind_front(radio::make_vdif_packet_with_rate, first, second_bytes)};
}

// A sleep costs more than a packet, and ends late. So packets go a millisecond's worth at a time, or else it spins.
void wait_until(std::chrono::steady_clock::time_point due, bool exactly) {
  if (due > std::chrono::steady_clock::now() + 1ms) std::this_thread::sleep_until(exactly ? due - 500us : due);
  while (exactly && std::chrono::steady_clock::now() < due) std::this_thread::yield();
}

int digitise(const Options& options) {
  const Graph graph = options.frames.load();
  const std::size_t round_bytes = options.frames.round_bytes(graph);
  const Packetiser packetiser =
      packetiser_for(options, options.stream.resolve(graph, options.frames.from, round_bytes));
  const double bytes_per_s =
      options.rate > 0 ? options.rate * static_cast<double>(round_bytes) : static_cast<double>(packetiser.second_bytes);
  std::vector<std::vector<UdpSender>> copies;  // The packets of each are dealt out to its addresses in turn.
  for (const std::string& range : options.to) {
    copies.emplace_back();
    for (const Address& address : each_address_in(range)) copies.back().emplace_back(address, options.interface);
  }
  std::mt19937_64 random(std::hash<std::string>{}(options.to[0]));
  std::bernoulli_distribution lost(options.lose);

  const radio::Position first = radio::position_of_round(options.frames.from, round_bytes);
  std::vector<std::byte> values(packetiser.values);
  std::chrono::steady_clock::time_point began;
  for (radio::Position sent = 0; std::fread(values.data(), values.size(), 1, stdin) == 1; sent += std::ssize(values)) {
    if (sent == 0) began = std::chrono::steady_clock::now();
    const Buffer packet = packetiser.make(first + sent, values);
    wait_until(began + from_seconds(static_cast<double>(sent) / bytes_per_s), options.evenly);
    for (const std::vector<UdpSender>& senders : copies) {
      if (!lost(random)) senders[(first + sent) / values.size() % senders.size()].send(packet.view());
    }
  }
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->frames.add_to(app);
  app.add_option("--to", options->to, "Where to send them: hosts or multicast groups; GROUP+7 deals them out to eight")
      ->type_name("HOST:PORT[,HOST:PORT]")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  app.add_option("--interface", options->interface, "On which to send to a group");
  app.add_option("--format", options->format,
                 "vdif, a plugin's FILE.so, or spead as a MeerKAT digitiser's, with round 0 stamped 0")
      ->check(is_packet_format())
      ->capture_default_str();
  options->stream.board.add_to(app);
  app.add_option("--packet-inputs", options->packet_inputs, "In a plugin's packet; by default, as many as fit 8 KiB");
  app.add_option("--station", options->station, "Its number; by default 0, or for SPEAD the polarisation")
      ->transform(station_letters());
  app.add_option("--thread", options->stream.options.choice.thread, "For VDIF")->check(CLI::Range(0, 1023));
  app.add_option("--polarisation", options->meerkat.polarisation, "For SPEAD")->check(CLI::Range(0, 1));
  app.add_option("--sample-rate", options->stream.options.sample_rate, "By default, the correlator's")
      ->transform(as_whole_hertz());
  app.add_option("--start", options->stream.start,
                 "When round 0 was sampled, in UTC; by default, the correlator's start");
  app.add_option("--rate", options->rate, "The most rounds a second; by default, real time")
      ->check(CLI::PositiveNumber);
  // Shows what a receiver costs with a real digitiser. Off, since it takes a whole core; turn it on to measure one. See
  // journal/frames/cost-of-a-byte.md.
  app.add_flag("--evenly", options->evenly, "Space the packets evenly, and not in bursts; this takes a whole core");
  app.add_option("--lose", options->lose, "The share of packets to lose on the way")->check(CLI::Range(0.0, 1.0));
  return [options] { return digitise(*options); };
}

const Command kCommand(Group::radio, "digitise", "Send an antenna's frames on standard input as a digitiser's packets",
                       define);

}  // namespace
}  // namespace tidelock::cli

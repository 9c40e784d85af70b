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

Packetiser packetiser_for(const Options& options, const radio::VdifOptions& stream) {
  if (stream.sample_rate == 0) throw BadInput("name a correlator's graph, or give --sample-rate");
  if (options.format == "spead") {
    if (stream.choice.real == false)
      throw BadInput("a MeerKAT digitiser's samples are real; write the graph with --real");
    const std::uint64_t digitiser = options.station.value_or(options.meerkat.polarisation);
    if (digitiser % 2 != options.meerkat.polarisation)
      throw BadInput("the lowest bit of a MeerKAT digitiser's --station is its --polarisation");
    return {std::gcd(stream.round_bytes, 4096U), static_cast<radio::Position>(stream.sample_rate),
            std::bind_front(radio::make_meerkat_packet, options.meerkat, digitiser)};
  }
  if (!stream.start) throw BadInput("name a correlator's graph, or give --start");
  radio::VdifHeader first = radio::VdifHeader::at(*stream.start);
  first.format.parts = stream.choice.real == true ? 1 : 2;
  first.format.station = options.station.value_or(0);
  first.thread = stream.choice.thread;
  const std::uint64_t second_bytes = stream.sample_rate * first.format.parts;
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
  app.add_option("--format", options->format, "vdif, or spead as a MeerKAT digitiser's, with round 0 stamped 0")
      ->check(CLI::IsMember({"vdif", "spead"}).description(""))
      ->capture_default_str();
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

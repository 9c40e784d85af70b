#include "radio/cli/packet_flags.hpp"

#include <fmt/format.h>

#include <cmath>
#include <regex>

#include "linux/streams/stream_places.hpp"
#include "radio/cli/udp.hpp"
#include "radio/correlator/utc.hpp"
#include "radio/packets/own_packets.hpp"
#include "radio/packets/vdif_packets.hpp"

namespace tidelock::cli {
namespace {

constexpr std::uint64_t kMeerkatSampleRate = 1'712'000'000;  // In the L band.

// MeerKAT gives its time of synchronisation in seconds since 1970, perhaps with a fraction.
std::uint64_t samples_since(const std::string& time, std::int64_t start, std::uint64_t sample_rate) {
  std::smatch parts;
  if (!std::regex_match(time, parts, std::regex(R"((\d{9,10})(\.\d{0,18})?)")))
    return static_cast<std::uint64_t>(start - radio::parse_utc(time)) * sample_rate;
  const double fraction = std::stod("0" + parts.str(2));
  return static_cast<std::uint64_t>(start - std::stoll(parts[1])) * sample_rate -
         std::llround(fraction * static_cast<double>(sample_rate));
}

// Those that would choose other samples, or change them. The rest only waive checks that the format has not got.
void refuse_options_of_other_formats(const PacketFlags& flags) {
  const auto refuse = [&](bool is_given, const char* option, const char* format) {
    if (is_given && flags.format != format)
      throw BadInput(fmt::format("{} is only for --format {}; leave it out", option, format));
  };
  const radio::VdifChoice& vdif = flags.vdif.options.choice;
  refuse(vdif.thread != 0, "--thread", "vdif");
  refuse(vdif.channel != 0, "--channel", "vdif");
  refuse(vdif.twos_complement, "--twos-complement", "vdif");
  refuse(vdif.symmetric, "--symmetric", "vdif");
  refuse(vdif.lower_sideband == true, "--sideband lower", "vdif");
  refuse(vdif.band_edge, "--band-edge", "vdif");
  const radio::MeerkatOptions& spead = flags.meerkat;
  refuse(spead.polarisation != 0, "--polarisation", "spead");
  refuse(spead.shift != radio::MeerkatOptions().shift, "--shift", "spead");
  refuse(spead.wide, "--wide", "spead");
  refuse(spead.first_sample.value_or(0) != 0, "--first-sample", "spead");
  refuse(!flags.sync_time.empty(), "--sync-time", "spead");
}

radio::MeerkatOptions resolve_meerkat(const PacketFlags& flags, const radio::VdifOptions& stream) {
  if (stream.choice.real == false)
    throw BadInput("a MeerKAT digitiser's samples are real; write the graph with --real");
  if (stream.choice.real && flags.meerkat.wide)
    throw BadInput("a correlator takes samples of 8 bits; leave out --wide");
  radio::MeerkatOptions options = flags.meerkat;
  if (flags.sync_time.empty()) return options;
  if (!stream.start) throw BadInput("--sync-time needs the time of round 0; give --start");
  options.first_sample = samples_since(flags.sync_time, *stream.start, stream.sample_rate);
  return options;
}

// This host, if no other can reach those addresses. The kernel may give a group's packets any address of the host's.
std::vector<radio::IpAddress> local_senders(const std::string& listen, const std::string& interface) {
  const std::vector<radio::UdpAddress> addresses = udp_addresses_of(listen);
  if (std::ranges::all_of(addresses, &radio::IpAddress::is_loopback, &radio::UdpAddress::host))
    return {ip_address_of("127.0.0.1"), radio::IpAddress().next()};
  if (interface == "lo" && std::ranges::all_of(addresses, &radio::IpAddress::is_group, &radio::UdpAddress::host))
    return {radio::IpAddress()};
  return {};
}

}  // namespace

CLI::Validator station_letters() {
  const auto to_number = [](std::string& text) {
    if (std::regex_match(text, std::regex("[A-Za-z][A-Za-z0-9]"))) text = std::to_string(text[0] << 8 | text[1]);
    return std::string(
        std::regex_match(text, std::regex(R"(\d{1,15}|0x[[:xdigit:]]{1,12})")) ? "" : "write a number, or two letters");
  };
  return {to_number, ""};
}

radio::Declaration PacketFlags::declaration() const {
  radio::Declaration stream{.station = station};
  for (const std::string& sender : senders) stream.senders.push_back(ip_address_of(sender));
  if (!to.empty() || !listen.empty()) stream.addresses = udp_addresses_of(to.empty() ? listen : to);
  if (port) stream.addresses = {{.port = *port}};
  if (senders.empty() && station && !listen.empty()) stream.senders = local_senders(listen, interface);
  // Only a run from before senders were named can give the cluster's receivers none, and it must go on hearing.
  const bool is_the_clusters = std::getenv(kStreamVariable) != nullptr;  // NOLINT(*mt-unsafe)
  if (stream.senders.empty() && is_the_clusters) stream.senders = {radio::IpAddress()};
  return stream;
}

void PacketFlags::add_to(CLI::App& app) {
  app.add_option("--format", format, "Of the packets: vdif, spead from a MeerKAT digitiser, or a plugin's FILE.so")
      ->check(is_packet_format())
      ->capture_default_str();
  auto* live =
      app.add_option("--listen", listen, "Where they come to; a multicast group is joined, and GROUP+7 is eight")
          ->type_name("HOST:PORT[,...]");
  app.add_option("--interface", interface, "On which to join that group")->needs(live);
  auto* file = app.add_option("--pcap", pcap, "Or a capture of them")->type_name("FILE")->excludes(live);
  app.add_option("--station", station, "Take only those with this station's or digitiser's number")
      ->transform(station_letters());
  app.add_option("--sender", senders, "Take only those from these hosts; 0.0.0.0 is any. Live packets need it")
      ->envname("TIDELOCK_SENDER")
      ->type_name("HOST[,...]")
      ->delimiter(',')
      ->allow_extra_args(false);
  auto* addresses =
      app.add_option("--to", to, "Take only those that went to these addresses")->type_name("HOST:PORT[,...]");
  app.add_option("--port", port, "Or to this port of any host")->needs(file)->excludes(addresses);
  app.add_option("--patience", patience_s, "Seconds to wait for a late packet")
      ->check(CLI::Range(0.0, 60.0))
      ->capture_default_str();
  app.add_option("--hold", hold_s, "Seconds of samples to keep while the cluster cannot take them")
      ->check(CLI::Range(0.001, 86400.0))
      ->capture_default_str();
  vdif.board.add_to(app);
  vdif.add_to(app);
  app.get_option("--max-gap")->description("The most seconds to flag on the word of time stamps alone");
  for (const char* name : {"--thread", "--channel", "--twos-complement", "--symmetric", "--sideband", "--band-edge",
                           "--trust-coding", "--trust-rate", "--ignore-extended"})
    app.get_option(name)->group("For VDIF");

  auto* first = app.add_option("--first-sample", meerkat.first_sample, "The time stamp of round 0");
  // Keeps the two bits that are otherwise rounded off; what they add to a result was not measured. Off, since it
  // doubles the frames, and the correlator takes bytes. Turn it on for a graph of your own. See
  // journal/observatory/receiving-packets.md.
  auto* wide = app.add_flag("--wide", meerkat.wide, "Keep all 10 bits, in 16; not for the correlator");
  for (CLI::Option* option :
       {first, wide,
        app.add_option("--sync-time", sync_time, "Or when the stamps were 0, in UTC or in seconds since 1970")
            ->excludes(first),
        app.add_option("--polarisation", meerkat.polarisation, "The one to take")
            ->check(CLI::Range(0, 1))
            ->capture_default_str(),
        app.add_option("--shift", meerkat.shift, "How many low bits to round off; what is still too large is flagged")
            ->check(CLI::Range(0, 4))
            ->capture_default_str()
            ->excludes(wide)}) {
    option->group("For SPEAD");
  }
}

std::unique_ptr<radio::Receiver> PacketFlags::make_receiver(const Graph& graph, Round from, std::size_t round_bytes,
                                                            bool logged) const {
  return make_receiver(vdif.resolve(graph, from, round_bytes), logged);
}

std::unique_ptr<radio::Receiver> PacketFlags::make_receiver(radio::VdifOptions stream, bool logged) const {
  refuse_options_of_other_formats(*this);
  const Round from = stream.from;
  const std::size_t round_bytes = stream.round_bytes;
  if (stream.sample_rate == 0 && format == "spead") stream.sample_rate = kMeerkatSampleRate;
  if (stream.sample_rate == 0 || stream.sample_rate > radio::kMaxSampleRate) {
    throw BadInput("the packets do not say how many samples make a second; give --sample-rate");
  }
  const bool needs_origin = logged && pcap.empty();
  stream.needs_start = logged && from > 0;
  std::unique_ptr<radio::Depacketiser> depacketiser;
  // With no correlator to say, VDIF is taken for complex until its packets do: that errs towards holding more.
  double sample_bytes = stream.choice.real == true ? 1 : 2;
  auto samples_per_s = static_cast<double>(stream.sample_rate);
  const radio::Shape& shape = stream.shape;
  if (round_bytes % (shape.lanes() * shape.block * sizeof(radio::Sample)) != 0)
    throw BadInput(fmt::format("the shape does not divide the feed's frames of {} bytes", round_bytes));
  if (shape.lanes() > 1 && (format == "spead" || stream.choice.channel != 0))
    throw BadInput(
        "a board takes every channel of its VDIF, or packets that a plugin reads; give no --channel, and no SPEAD");
  if (format.ends_with(".so")) {
    if (!stream.start) throw BadInput("say when round 0 is, with --start");
    samples_per_s = stream.samples_per_s != 0 ? stream.samples_per_s : samples_per_s * sample_bytes / 2;
    sample_bytes = sizeof(radio::Sample);
    depacketiser =
        std::make_unique<radio::OwnDepacketiser>(load_packet_format(format), shape, *stream.start, samples_per_s);
  } else if (format == "spead") {
    radio::MeerkatOptions options = resolve_meerkat(*this, stream);
    options.needs_first_sample = stream.needs_start;
    if (needs_origin && !options.first_sample)
      throw BadInput("say where round 0 is, with --sync-time or --first-sample");
    depacketiser = std::make_unique<radio::MeerkatDepacketiser>(options);
    sample_bytes = options.wide ? 2 : 1;
  } else {
    if (needs_origin && !stream.start) throw BadInput("say when round 0 is, with --start");
    depacketiser = std::make_unique<radio::VdifDepacketiser>(stream, pcap.empty());
  }
  const radio::SequencerOptions sequence{
      .bytes_per_s = samples_per_s * sample_bytes * static_cast<double>(shape.lanes()),
      .end = stream.until ? radio::position_of_round(*stream.until, round_bytes) : radio::kFar,
      .patience = from_seconds(patience_s),
      .hold = from_seconds(hold_s),
      .max_gap = std::chrono::seconds(stream.max_gap_s)};
  return std::make_unique<radio::Receiver>(
      radio::ReceiverOptions{round_bytes, from, sequence, declaration(), pcap.empty(), pcap.empty()},
      std::move(depacketiser));
}

}  // namespace tidelock::cli

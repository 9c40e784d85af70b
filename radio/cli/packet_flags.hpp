// The options that `receive` and `unpack` share.
#pragma once

#include "radio/cli/vdif_flags.hpp"
#include "radio/packets/meerkat.hpp"
#include "radio/packets/receiver.hpp"

namespace tidelock::cli {

// Lets an option take a station as VDIF's two letters, such as Ef, besides as a number.
CLI::Validator station_letters();

// Must stay where it is from add_to() until the options are parsed.
struct PacketFlags {
  std::string format = "vdif";
  std::string listen;
  std::string interface;
  std::string pcap;
  std::vector<std::string> senders;
  std::optional<std::uint64_t> station;
  std::string to;
  std::optional<std::uint16_t> port;
  double patience_s = 0.05;
  double hold_s = 10;
  VdifFlags vdif;  // Its times and rates serve both formats.
  radio::MeerkatOptions meerkat;
  std::string sync_time;

  void add_to(CLI::App& app);
  radio::Declaration declaration() const;  // Throws BadInput.
  // What the flags leave open is taken from the graph's correlator, if it has one. Live packets that go to a log may
  // not choose the time of round 0: any packet could be the first, and another receiver would see another. Throws
  // BadInput.
  std::unique_ptr<radio::Receiver> make_receiver(const Graph& graph, Round from, std::size_t round_bytes,
                                                 bool logged) const;
  std::unique_ptr<radio::Receiver> make_receiver(radio::VdifOptions stream, bool logged) const;
};

}  // namespace tidelock::cli

#include "radio/correlator/design.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "core/error.hpp"
#include "radio/stages/correction.hpp"
#include "radio/stages/kernels/kernels.hpp"

namespace tidelock::radio {
namespace {

constexpr std::size_t kInputsPerTurn = 16;    // At 20,000 rounds a second, 10 Gbit/s in and as much out.
constexpr std::size_t kMaxMeshLinks = 1024;   // Beyond this the corner turn takes two steps.
constexpr double kEngineMultiplyAdds = 45e9;  // A second: two thirds of what a core with VNNI does.

// A node whose ports each carry Cell[some channels][inputs].
struct Producer {
  std::string name;
  std::size_t inputs = 1;
};
using Producers = std::vector<Producer>;

class Writer {
 public:
  explicit Writer(const Design& design)
      : design_(design),
        rate_(design.observation.bandwidth_hz / static_cast<double>(design.channels * kSpectraPerRound)),
        engines_(design.engines != 0 ? design.engines : engines_for_real_time()) {}

  std::string write() {
    const Producers turns = add_turns(add_antennas());
    if (turns.size() * engines_ <= kMaxMeshLinks) {
      add_engines(turns, 0, engines_, 3);
    } else {
      add_bands(turns);
    }
    const std::size_t frame = engines_ * slice_bytes();
    node("gather", "gather", "");
    return fmt::format(
        "name = \"correlator\"\nrate = {}\n\n[defaults]\ndelay = {}\nbound = {}\n{}{}\n"
        "[[output]]\nname = \"visibilities\"\nfrom = \"gather\"\nframe = {}\n",
        rate_, design_.delay, design_.bound, nodes_, links_, frame);
  }

 private:
  std::size_t inputs() const { return design_.layout.size(); }
  std::size_t slice_bytes() const {
    return divide_up(design_.channels / engines_ * baseline_count(inputs()), design_.integration) * sizeof(Visibility);
  }

  std::size_t engines_for_real_time() const {
    const std::size_t padded = divide_up(inputs(), kTileInputs) * kTileInputs;
    // Small arrays spend their time moving samples, not multiplying them.
    const double needed =
        design_.observation.bandwidth_hz * static_cast<double>(baseline_count(padded) + 64 * inputs());
    return std::min(design_.channels, std::bit_ceil(static_cast<std::size_t>(needed / kEngineMultiplyAdds) + 1));
  }

  std::size_t max_delay() const {
    double furthest = 0;
    for (const auto& [name, at] : design_.layout)
      furthest = std::max(furthest, std::sqrt(at[0] * at[0] + at[1] * at[1] + at[2] * at[2]));
    return static_cast<std::size_t>(furthest / kLightSpeed * design_.observation.bandwidth_hz) + 1 +
           design_.spare_delay;
  }

  std::string antenna_params(std::size_t input) const {
    const Observation& shared = design_.observation;
    return fmt::format(
        "input = {}, position = [{}], site = [{}, {}], centre = [{}, {}], start = {}, frequency = {}, bandwidth = {}",
        input, fmt::join(design_.layout[input].position, ", "), shared.latitude_deg, shared.longitude_deg,
        shared.centre.ra_deg, shared.centre.dec_deg, shared.start, shared.frequency_hz, shared.bandwidth_hz);
  }

  Producers add_antennas() {
    if (design_.control) node("control", "input", "");
    Producers filters;
    for (std::size_t input = 0; input < inputs(); ++input) {
      const std::string& antenna = design_.layout[input].name;
      if (design_.simulated) {
        node(antenna, "sky",
             fmt::format("{}, seed = {}, sources = [{}]", antenna_params(input), design_.seed,
                         fmt::join(to_parameter(*design_.simulated), ", ")));
      } else {
        node(antenna, "input", "");
      }
      const std::string& filter = filters.emplace_back(Producer{"filter_" + antenna}).name;
      node(filter, "filter_bank",
           fmt::format("{}, real = {}, taps = {}, max_delay = {}, lag = {}", antenna_params(input), design_.real,
                       design_.taps, max_delay(), design_.delay));
      link(antenna, filter, design_.channels * sizeof(Cell));
      if (design_.control) link("control", filter, sizeof(Correction));
    }
    return filters;
  }

  Producers add_turns(std::span<const Producer> filters) {
    Producers turns;
    for (std::size_t first = 0; first < filters.size(); first += kInputsPerTurn) {
      const auto group = filters.subspan(first, std::min(kInputsPerTurn, filters.size() - first));
      turns.push_back({fmt::format("turn{}", turns.size()), group.size()});
      add_reader(turns.back().name, "corner_turn", group, design_.channels, "");
    }
    return turns;
  }

  // As many bands as turns, so that a band node moves as many bytes as a turn node does.
  void add_bands(const Producers& turns) {
    const std::size_t bands = std::min(std::bit_floor(turns.size()), engines_);
    for (std::size_t band = 0; band < bands; ++band) {
      const Producer producer = {fmt::format("band{}", band), inputs()};
      add_reader(producer.name, "corner_turn", turns, design_.channels / bands, "");
      add_engines({producer}, band * engines_ / bands, engines_ / bands, 4);
    }
  }

  void add_engines(const Producers& producers, std::size_t first, std::size_t count, std::size_t hops) {
    for (std::size_t engine = first; engine < first + count; ++engine) {
      const std::string name = fmt::format("engine{}", engine);
      add_reader(name, "correlate", producers, design_.channels / engines_,
                 fmt::format(", integration = {}, lag = {}", design_.integration, hops * design_.delay));
      link(name, "gather", slice_bytes());
    }
  }

  void add_reader(const std::string& name, const char* stage, std::span<const Producer> producers, std::size_t channels,
                  const std::string& more_params) {
    node(name, stage, fmt::format("channels = {}{}", channels, more_params));
    for (const Producer& producer : producers) link(producer.name, name, channels * producer.inputs * sizeof(Cell));
  }

  void node(const std::string& name, const char* stage, const std::string& params) {
    nodes_ += fmt::format("\n[[node]]\nname = \"{}\"\nstage = \"{}\"\n", name, stage);
    if (!params.empty()) nodes_ += fmt::format("params = {{ {} }}\n", params);
  }

  void link(const std::string& from, const std::string& to, std::size_t frame) {
    links_ += fmt::format("\n[[link]]\nfrom = \"{}\"\nto = \"{}\"\nframe = {}\n", from, to, frame);
  }

  const Design& design_;
  const double rate_;
  const std::size_t engines_;
  std::string nodes_;
  std::string links_;
};

void insist(bool holds, const std::string& remedy) {
  if (!holds) throw BadInput(remedy);
}

}  // namespace

std::string write_graph(const Design& design) {
  insist(design.layout.size() >= 2 && design.layout.size() <= kMaxInputs,
         fmt::format("give from 2 to {} inputs", kMaxInputs));
  insist(std::has_single_bit(design.channels) && design.channels >= 4 && design.channels <= kMaxChannels,
         fmt::format("give 4, 8, 16, ... or {} channels", kMaxChannels));
  insist(design.engines == 0 || design.channels % design.engines == 0,
         "give a number of engines that divides the channels");
  insist(design.integration != 0 && design.integration % kBatchRounds == 0,
         fmt::format("make the integration a multiple of {} rounds", kBatchRounds));
  insist(design.observation.bandwidth_hz >= 1 && design.observation.bandwidth_hz <= 1e11,
         "give the bandwidth in hertz");
  // Swapped, they would still give a sound graph, and a night of wrong delays.
  insist(std::abs(design.observation.latitude_deg) <= 90,
         "give the site as latitude, within 90 degrees, then longitude");
  insist(std::abs(design.observation.centre.dec_deg) <= 90,
         "give the centre as right ascension, then declination, within 90 degrees");
  insist(!design.simulated || !design.real, "the simulated sky has complex voltages only");
  return Writer(design).write();
}

}  // namespace tidelock::radio

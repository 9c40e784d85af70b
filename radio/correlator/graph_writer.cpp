// Lays a Design out as nodes and links.
#include <algorithm>
#include <bit>
#include <cmath>

#include "core/checksum.hpp"
#include "radio/correlator/design.hpp"
#include "radio/stages/control.hpp"
#include "radio/stages/kernels/kernels.hpp"

namespace tidelock::radio {
namespace {

constexpr std::size_t kInputsPerTurn = 16;    // At 20,000 rounds a second, 10 Gbit/s in and as much out.
constexpr std::size_t kMaxMeshLinks = 1024;   // Beyond this the corner turn takes two steps.
constexpr double kEngineMultiplyAdds = 45e9;  // A second: two thirds of what a core with VNNI does.

// A node whose ports each carry Cell[some channels][inputs], or the voltages of one input.
struct Producer {
  std::string name;
  std::size_t hops = 0;  // From the antennas.
  std::size_t inputs = 1;
};
using Producers = std::vector<Producer>;

// So many numbers on each line.
std::string table_of(std::span<const double> values, std::size_t columns) {
  std::string rows = "[\n";
  for (std::size_t at = 0; at < values.size(); at += columns) {
    rows += fmt::format("  {},\n", fmt::join(values.subspan(at, columns), ", "));
  }
  return rows + "]";
}

class Writer {
 public:
  explicit Writer(const Design& design)
      : design_(design),
        names_(design.input_names()),
        engines_(design.engines != 0 ? design.engines : engines_for_real_time()) {}

  std::string write() {
    if (design_.control) node("control", "input", "attended = true");
    Producers spectra;
    for (std::size_t input = 0; input < inputs(); ++input) spectra.push_back(add_input(input));
    const Producers turns = add_turns(spectra);
    const bool one_step = turns.size() * engines_ <= kMaxMeshLinks;
    add_outputs(1 + (one_step ? add_engines(turns, 0, engines_) : add_bands(turns)));
    return head() + nodes_ + links_ + outputs_;
  }

 private:
  std::size_t inputs() const { return names_.size(); }
  std::size_t frame_bytes() const { return design_.channels * sizeof(Cell); }
  std::size_t engine_channels() const { return design_.channels / engines_; }
  std::size_t engine_slice_bytes() const { return slice_bytes(engine_channels(), inputs(), design_.integration); }
  Round lag(std::size_t hops) const { return hops * design_.delay; }

  std::size_t engines_for_real_time() const {
    const std::size_t padded = divide_up(inputs(), kTileInputs) * kTileInputs;
    // Small arrays spend their time moving samples, not multiplying them.
    const double needed =
        design_.observation.bandwidth_hz * static_cast<double>(baseline_count(padded) + 64 * inputs());
    return std::min(design_.channels, std::bit_ceil(static_cast<std::size_t>(needed / kEngineMultiplyAdds) + 1));
  }

  std::size_t max_delay() const {
    double furthest = 0;
    for (const auto& [name, at] : design_.layout) furthest = std::max(furthest, std::sqrt(dot(at, at)));
    return static_cast<std::size_t>(furthest / kLightSpeed * design_.observation.bandwidth_hz) + 1 +
           design_.spare_delay;
  }

  std::string head() const {
    const Observation& shared = design_.observation;
    std::string text = fmt::format("name = \"correlator\"\nrate = {}\n",
                                   shared.bandwidth_hz / static_cast<double>(design_.channels * kSpectraPerRound));
    if (!design_.plugins.empty()) text += fmt::format("plugins = ['{}']\n", fmt::join(design_.plugins, "', '"));
    text += fmt::format("\n[defaults]\ndelay = {}\nbound = {}\n", design_.delay, design_.bound);
    text += fmt::format(
        "\n[defaults.params]\nsite = [{}, {}, {}]\nstart = {}\nfrequency = {}\nbandwidth = {}\nintegration = {}\n"
        "dut1 = {}\npolar_motion = [{}]\nschedule = '''\n{}'''\nephemeris = {}\n",
        shared.latitude_deg, shared.longitude_deg, shared.height_m, shared.start, shared.frequency_hz,
        shared.bandwidth_hz, design_.integration, shared.dut1_s, fmt::join(shared.polar_motion_arcsec, ", "),
        to_parameter(design_.scans), table_of(shared.ephemeris, kEphemerisColumns));
    if (design_.simulated) text += fmt::format("sources = {}\n", table_of(to_parameter(*design_.simulated), 6));
    return text;
  }

  // An antenna's polarisation, its filter bank, and the user's stages on either side of that.
  Producer add_input(std::size_t input) {
    const std::string& name = names_[input];
    const std::string place = fmt::format("input = {}, position = [{}]", input,
                                          fmt::join(design_.layout[input / design_.polarisations].position, ", "));
    if (design_.simulated) {
      node(name, "sky",
           fmt::format("{}, polarisation = {}, beam = {}, seed = {}", place, input % design_.polarisations,
                       design_.simulated->beam_deg, design_.seed));
    } else {
      node(name, "input", "");
    }
    const Producer voltages = add_user_stages({name}, design_.voltage_stages, "voltages", input);
    const Producer filter = {"filter_" + name, voltages.hops + 1};
    node(filter.name, "filter_bank",
         fmt::format("{}, real = {}, taps = {}, max_delay = {}, lag = {}{}", place, design_.real, design_.taps,
                     max_delay(), lag(filter.hops), bandpass_of(input)));
    link(voltages.name, filter.name, frame_bytes());
    link_control(filter.name, filter.hops);
    return add_user_stages(filter, design_.spectrum_stages, "spectra", input);
  }

  std::string bandpass_of(std::size_t input) const {
    std::vector<std::string> ranges;
    for (const Correction& range : design_.gains) {
      if (range.input != input) continue;
      ranges.push_back(
          fmt::format("{}, {}, {}, {}", range.first_channel, range.last_channel, range.gain, range.phase_deg));
    }
    return ranges.empty() ? "" : fmt::format(", bandpass = [{}]", fmt::join(ranges, ",  "));
  }

  Producer add_user_stages(Producer last, const std::vector<UserStage>& stages, const char* what, std::size_t input) {
    for (std::size_t index = 0; index < stages.size(); ++index) {
      const Producer next = {fmt::format("{}{}_{}", what, index, names_[input]), last.hops + 1};
      user_node(next.name, stages[index], {{"channels", design_.channels}, {"input", input}, {"lag", lag(next.hops)}});
      link(last.name, next.name, frame_bytes());
      last = next;
    }
    return last;
  }

  Producers add_turns(std::span<const Producer> spectra) {
    Producers turns;
    for (std::size_t first = 0; first < spectra.size(); first += kInputsPerTurn) {
      const auto group = spectra.subspan(first, std::min(kInputsPerTurn, spectra.size() - first));
      turns.push_back({fmt::format("turn{}", turns.size()), group[0].hops + 1, group.size()});
      node(turns.back().name, "corner_turn", fmt::format("channels = {}", design_.channels));
      link_cells(group, turns.back().name, design_.channels);
    }
    return turns;
  }

  // As many bands as turns, so that a band node moves as many bytes as a turn node does. Returns the engines' hops.
  std::size_t add_bands(const Producers& turns) {
    const std::size_t bands = std::min(std::bit_floor(turns.size()), engines_);
    for (std::size_t band = 0; band < bands; ++band) {
      const Producer producer = {fmt::format("band{}", band), turns[0].hops + 1, inputs()};
      node(producer.name, "corner_turn", fmt::format("channels = {}", design_.channels / bands));
      link_cells(turns, producer.name, design_.channels / bands);
      add_engines({producer}, band * engines_ / bands, engines_ / bands);
    }
    return turns[0].hops + 2;
  }

  // Returns their hops.
  std::size_t add_engines(const Producers& producers, std::size_t first, std::size_t count) {
    const std::size_t hops = producers[0].hops + 1;
    for (std::size_t engine = first; engine < first + count; ++engine) {
      const std::string name = fmt::format("engine{}", engine);
      node(name, "correlate", fmt::format("channels = {}, lag = {}", engine_channels(), lag(hops)));
      link_cells(producers, name, engine_channels());
      link(name, "label", engine_slice_bytes());
    }
    for (const UserStage& stage : design_.array_stages) {
      for (std::size_t engine = first; engine < first + count; ++engine) {
        const std::string name = fmt::format("{}{}", stage.type.name, engine);
        user_node(name, stage,
                  {{"channels", engine_channels()}, {"first_channel", engine * engine_channels()}, {"lag", lag(hops)}});
        link_cells(producers, name, engine_channels());
        link(name, "gather_" + stage.type.name, engine_channels() * stage.channel_bytes);
      }
    }
    return hops;
  }

  void add_outputs(std::size_t hops) {
    link_control("label", hops);
    const std::string so_far = head() + nodes_ + links_;
    const std::string control = design_.control ? fmt::format(", control = true, lead = {}, flag_silent = {}",
                                                              design_.lead_s, design_.flag_silent_s)
                                                : "";
    node("label", "label",
         fmt::format("lag = {}, design = {}, polarisations = {}, mount = '{}'{}", lag(hops),
                     checksum(std::as_bytes(std::span(so_far))), design_.polarisations, design_.mount, control));
    output("visibilities", "label", sizeof(Label) + engines_ * engine_slice_bytes());
    for (const UserStage& stage : design_.array_stages) {
      node("gather_" + stage.type.name, "gather", "");
      output(stage.type.name, "gather_" + stage.type.name, design_.channels * stage.channel_bytes);
    }
  }

  void user_node(const std::string& name, const UserStage& stage, std::map<std::string, std::size_t> offered) {
    offered["polarisations"] = design_.polarisations;
    std::vector<std::string> params;
    for (const Parameter& taken : stage.type.params) {
      if (offered.contains(taken.name)) params.push_back(fmt::format("{} = {}", taken.name, offered[taken.name]));
    }
    if (!stage.params.empty()) params.push_back(stage.params);
    node(name, stage.type.name, fmt::format("{}", fmt::join(params, ", ")));
  }

  void node(const std::string& name, const std::string& stage, const std::string& params) {
    nodes_ += fmt::format("\n[[node]]\nname = \"{}\"\nstage = \"{}\"\n", name, stage);
    if (!params.empty()) nodes_ += fmt::format("params = {{ {} }}\n", params);
  }

  void link(const std::string& from, const std::string& to, std::size_t frame) {
    links_ += fmt::format("\n[[link]]\nfrom = \"{}\"\nto = \"{}\"\nframe = {}\n", from, to, frame);
  }

  void link_cells(std::span<const Producer> producers, const std::string& to, std::size_t channels) {
    for (const Producer& producer : producers) link(producer.name, to, channels * producer.inputs * sizeof(Cell));
  }

  // In one hop that is as long as those of the antennas' data together.
  void link_control(const std::string& to, std::size_t hops) {
    if (!design_.control) return;
    link("control", to, sizeof(ControlFrame));
    if (hops > 1) links_ += fmt::format("delay = {}\nbound = {}\n", lag(hops), hops * design_.bound);
  }

  void output(const std::string& name, const std::string& from, std::size_t frame) {
    outputs_ += fmt::format("\n[[output]]\nname = \"{}\"\nfrom = \"{}\"\nframe = {}\n", name, from, frame);
  }

  const Design& design_;
  const std::vector<std::string> names_;
  const std::size_t engines_;
  std::string nodes_;
  std::string links_;
  std::string outputs_;
};

}  // namespace

std::string write_graph(Design design) {
  complete(design);
  return Writer(design).write();
}

}  // namespace tidelock::radio

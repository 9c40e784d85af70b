// Lays a Design out as nodes and links.
#include <algorithm>
#include <cmath>
#include <regex>

#include "core/checksum.hpp"
#include "core/types.hpp"
#include "radio/correlator/division.hpp"
#include "radio/correlator/sample_times.hpp"
#include "radio/correlator/source_template.hpp"
#include "radio/correlator/spans.hpp"
#include "radio/stages/control.hpp"
#include "radio/stages/kurtosis.hpp"

namespace tidelock::radio {
namespace {

struct Node {
  std::string name;
  Span path;  // From the antennas.
};

// Nodes in a row that each take a frame of one size from every input.
struct Readers {
  std::size_t frame = 0;
  std::size_t window = 0;
  std::vector<std::string> names;
};

// So many numbers on each line.
std::string table_of(std::span<const double> values, std::size_t columns) {
  std::string rows = "[\n";
  for (std::size_t at = 0; at < values.size(); at += columns) {
    rows += fmt::format("  {},\n", fmt::join(values.subspan(at, columns), ", "));
  }
  return rows + "]";
}

std::string as_toml(const std::string& text) {
  std::string escaped;
  for (const char letter : text) {
    if (letter == '"' || letter == '\\') escaped += '\\';
    escaped +=
        static_cast<unsigned char>(letter) < ' ' ? fmt::format("\\u{:04x}", int{letter}) : std::string(1, letter);
  }
  return '"' + escaped + '"';
}

class Writer {
 public:
  explicit Writer(const Design& design)
      : design_(design),
        names_(design.input_names()),
        boards_(design.boards()),
        transform_(design.transform()),
        division_(divide(design)),
        spans_(choose_spans(design, division_)) {}

  std::string write() {
    if (design_.control) node("control", "input", "attended = true");
    add_inputs();
    Span path;
    for (std::size_t output = 0; output < division_.outputs; ++output) {
      for (std::size_t band = division_.first_band(output); band < division_.first_band(output + 1); ++band) {
        const Node results = add_band(band);
        link(results.name, numbered("label", output), result_bytes(band), spans_.deep);
        path = results.path + spans_.deep;
      }
    }
    link_readers();
    for (std::size_t output = 0; output < division_.outputs; ++output) add_label(output, path);
    for (const Beam& beam : design_.beams) add_beam_label(beam);
    for (const UserStage& stage : design_.array_stages) {
      node("gather_" + stage.type.name, "gather", "");
      output(stage.type.name, "gather_" + stage.type.name, design_.channels * stage.channel_bytes);
    }
    for (const UserStage& stage : design_.triggers) add_trigger(stage);
    return head() + nodes_ + links_ + outputs_;
  }

 private:
  std::size_t inputs() const { return names_.size(); }
  std::size_t frame_bytes() const { return transform_.frame_bytes; }
  std::size_t first_channel(std::size_t band) const {
    return std::min(division_.first_channel(band) * transform_.cell_rounds(), transform_.kept);
  }
  std::size_t channels(std::size_t band) const {
    return first_channel(band % division_.bands + 1) - first_channel(band % division_.bands);
  }
  // From one input to one engine, and from one engine onwards.
  std::size_t share_bytes(std::size_t band) const {
    return division_.width(band) * sizeof(Cell) / division_.time_slices;
  }
  std::size_t result_bytes(std::size_t band) const {
    return slice_bytes(channels(band), inputs(), design_.integration);
  }
  std::string time_slices() const {
    return division_.time_slices == 1 ? "" : fmt::format(", time_slices = {}", division_.time_slices);
  }

  std::size_t max_delay() const { return design_.is_channelised ? 0 : design_.layout_delay() + design_.spare_delay; }

  std::size_t held_back() const {
    return design_.is_channelised ? 0 : max_delay() + (design_.taps - 1) * transform_.channels / 2;
  }

  std::string head() const {
    const Observation& shared = design_.observation;
    std::string text = fmt::format("name = \"correlator\"\nrate = {}\n",
                                   shared.bandwidth_hz / static_cast<double>(frame_bytes()) * sizeof(Sample));
    if (!design_.plugins.empty()) text += fmt::format("plugins = ['{}']\n", fmt::join(design_.plugins, "', '"));
    text += fmt::format("\n[defaults]\ndelay = {}\nbound = {}\n", spans_.deep.delay, spans_.deep.bound);
    text += fmt::format(
        "\n[defaults.params]\nsite = [{}, {}, {}]\nstart = {}\nfrequency = {}\nbandwidth = {}\nintegration = {}\n"
        "dut1 = {}\npolar_motion = [{}]\nschedule = '''\n{}'''\nephemeris = {}\n",
        shared.latitude_deg, shared.longitude_deg, shared.height_m, shared.start, shared.frequency_hz,
        shared.bandwidth_hz, design_.integration, shared.dut1_s, fmt::join(shared.polar_motion_arcsec, ", "),
        to_parameter(design_.scans), table_of(shared.ephemeris, kEphemerisColumns));
    text += "restore_clipped = true\n";
    if (design_.is_channelised) text += "channelised = true\nflag_limits = true\n";
    if (transform_.cell_rounds() > 1) text += fmt::format("cell_rounds = {}\n", transform_.cell_rounds());
    if (transform_.is_zoom()) text += fmt::format("zoom = [{}, {}]\n", transform_.first_kept, transform_.kept);
    if (design_.simulated)
      text += fmt::format("sources = {}\n", table_of(to_parameter(*design_.simulated, design_.feeds), 6));
    if (design_.simulated && !design_.simulated->pulses.empty())
      text += fmt::format("pulses = {}\n", table_of(design_.simulated->pulses, 5));
    if (design_.scan_step != 0 && (design_.control || design_.scans.back().from != 0))
      text += fmt::format("scan_step = {}\n", design_.scan_step);
    if (design_.begins != 0) text += fmt::format("begins = {}\n", design_.begins);
    if (design_.gain_channels != 0) text += fmt::format("gain_channels = {}\n", design_.gain_channels);
    if (design_.kurtosis_sigmas != 0)
      text += fmt::format("kurtosis = {}\nkeep_lines = [{}]\nshort_windows = true\n", design_.kurtosis_sigmas,
                          fmt::join(design_.kept_lines_hz, ", "));
    return design_.beams.empty() ? text : text + beams_head();
  }

  // A trigger takes no label, so its beam is formed once more.
  std::vector<std::pair<std::string, Direction>> beam_readers() const {
    std::vector<std::pair<std::string, Direction>> readers;
    for (const Beam& beam : design_.beams) readers.emplace_back("label_" + beam.name, beam.towards);
    for (const UserStage& trigger : design_.triggers) {
      const auto beam = std::ranges::find(design_.beams, trigger.follows, &Beam::name);
      if (beam != design_.beams.end()) readers.emplace_back("gather_" + trigger.type.name, beam->towards);
    }
    return readers;
  }

  std::string beams_head() const {
    std::vector<double> directions;
    std::vector<double> positions;
    for (const auto& [reader, towards] : beam_readers())
      directions.insert(directions.end(), {towards.ra_deg, towards.dec_deg});
    for (const Station& antenna : design_.layout) std::ranges::copy(antenna.position, std::back_inserter(positions));
    return fmt::format("directions = {}\npositions = {}\nreach = {:.3g}\n", table_of(directions, 2),
                       table_of(positions, 3), design_.beam_reach_deg());
  }

  void add_inputs() {
    spectra_.assign(design_.bands(), std::vector<Node>(inputs()));
    for (std::size_t board = 0; board < boards_.size(); ++board) add_board(board);
    for (std::size_t input = 0; input < inputs() && boards_.empty(); ++input) {
      for (std::size_t window = 0; window < design_.bands(); ++window) {
        const std::string name = lane_name(input, window);
        design_.simulated ? add_sky(name, input, window) : add_feed(name, input, input);
        spectra_[window][input] = add_lane({name}, input, window);
      }
    }
  }

  void add_board(std::size_t number) {
    const auto& [name, shape] = boards_[number];
    add_feed(name, shape.first_input, number, fmt::format("export TIDELOCK_SHAPE={}; ", to_text(shape)));
    const Node split = {"split_" + name, spans_.hop};
    node(split.name, "split",
         fmt::format("first_input = {}, inputs = {}, first_band = {}, block = {}", shape.first_input, shape.inputs,
                     shape.first_band, shape.block));
    link(name, split.name, shape.lanes() * frame_bytes());
    for (std::size_t window = shape.first_band; window < shape.first_band + shape.bands; ++window) {
      for (std::size_t input = shape.first_input; input < shape.first_input + shape.inputs; ++input)
        spectra_[window][input] = add_lane(split, input, window);
    }
  }

  void add_feed(const std::string& name, std::size_t input, std::size_t number, const std::string& preamble = "") {
    node(name, "input", "");
    if (!design_.source.empty()) {
      const std::string command = preamble + source_of_input(design_.source, input, design_.polarisations,
                                                             design_.layout[input / design_.polarisations], number);
      const bool is_receiver = tidelock::Source::from_command(command).kind == SourceKind::receiver;
      nodes_ += fmt::format("{} = {}\n", is_receiver ? "receiver" : "source", as_toml(command));
    }
    if (design_.standby) nodes_ += fmt::format("standby = {}\n", *design_.standby);
  }

  void add_sky(const std::string& name, std::size_t input, std::size_t window) {
    node(name, "sky",
         fmt::format("{}, polarisation = {}, beam = {}, seed = {}", place_of(input, window),
                     input % design_.polarisations, design_.simulated->beam_deg, design_.seed));
  }

  std::string lane_name(std::size_t input, std::size_t window) const {
    return design_.bands() == 1 ? names_[input] : fmt::format("{}_band{}", names_[input], window);
  }

  std::string place_of(std::size_t input, std::size_t window) const {
    const Station& antenna = design_.layout[input / design_.polarisations];
    const SignalDelay& late = antenna.late[input % design_.polarisations];
    std::string place = fmt::format("input = {}, position = [{}]", input, fmt::join(antenna.position, ", "));
    const bool is_given = (antenna.gains[input % design_.polarisations].given & Correction::kDelay) != 0;
    if (late.delay_s != 0 || is_given) place += fmt::format(", delay = {:.16e}", late.delay_s);
    if (late.rate != 0) place += fmt::format(", delay_rate = {:.16e}", late.rate);
    if (window != 0) place += fmt::format(", band = {}, frequency = {}", window, design_.band_hz(window));
    return place;
  }

  // The filter bank of an antenna's polarisation in one band, and the user's stages on either side of that.
  Node add_lane(const Node& from, std::size_t input, std::size_t window) {
    const std::string name = lane_name(input, window);
    const Node voltages = add_user_stages(from, design_.voltage_stages, "voltages", input, window);
    Node filter = {"filter_" + name, voltages.path + spans_.hop};
    node(filter.name, "filter_bank",
         fmt::format("{}, real = {}, taps = {}, max_delay = {}, lag = {}{}{}{}{}{}", place_of(input, window),
                     design_.real, design_.taps, max_delay(), filter.path.delay, time_slices(),
                     gain_of(input) + bandpass_of(input, window), design_.moving_window ? ", moving_window = true" : "",
                     design_.known_as.empty() ? "" : fmt::format(", known_as = {}", design_.known_as[input]),
                     from.name == names_[input] ? "" : fmt::format(", called = '{}'", names_[input])));
    link(voltages.name, filter.name, frame_bytes());
    link_control(filter);
    if (design_.spectrum_stages.empty()) return filter;

    // A user's stage writes whole spectra, so another node deals them out.
    const Node last = add_user_stages(filter, design_.spectrum_stages, "spectra", input, window);
    Node dealer = {"deal_" + name, last.path + spans_.hop};
    node(dealer.name, "corner_turn", fmt::format("channels = {}", design_.channels));
    link(last.name, dealer.name, frame_bytes());
    return dealer;
  }

  std::string gain_of(std::size_t input) const {
    const InputGain& own = design_.layout[input / design_.polarisations].gains[input % design_.polarisations];
    std::string params;
    if (own.gain != 1 || (own.given & Correction::kGain) != 0) params += fmt::format(", gain = {}", own.gain);
    if (own.phase_deg != 0 || (own.given & Correction::kPhase) != 0)
      params += fmt::format(", phase = {}", own.phase_deg);
    if (own.fixed != 0) params += fmt::format(", fixed = {}", own.fixed);
    return params;
  }

  std::string bandpass_of(std::size_t input, std::size_t window) const {
    const std::size_t channels = design_.gain_channels != 0 ? design_.gain_channels : transform_.channels;
    std::vector<std::string> ranges;
    for (const Correction& range : design_.gains) {
      const std::size_t first = std::max(range.first_channel, window * channels);
      const std::size_t last = std::min(range.last_channel, (window + 1) * channels - 1);
      if (range.input != input || first > last) continue;
      ranges.push_back(fmt::format("{}, {}, {}, {}", first, last, range.gain, range.phase_deg));
    }
    return ranges.empty() ? "" : fmt::format(", bandpass = [{}]", fmt::join(ranges, ",  "));
  }

  Node add_user_stages(Node last, const std::vector<UserStage>& stages, const char* what, std::size_t input,
                       std::size_t window) {
    for (std::size_t index = 0; index < stages.size(); ++index) {
      const Node next = {fmt::format("{}{}_{}", what, index, lane_name(input, window)), last.path + spans_.hop};
      user_node(next.name, stages[index],
                {{"channels", frame_bytes() / sizeof(Cell)}, {"input", input}, {"lag", next.path.delay}},
                &stages == &design_.spectrum_stages ? held_back() : 0, {}, window);
      link(last.name, next.name, frame_bytes());
      last = next;
    }
    return last;
  }

  // Returns the node that has its results.
  Node add_band(std::size_t band) {
    return division_.time_slices > 1 ? add_sliced_engines(band) : add_engine(band, band);
  }

  Node add_reader(const std::string& name, std::size_t band) {
    constexpr std::size_t kMostListedLinks = 1 << 18;  // One by one, many more would not fit in a graph's file.
    const std::size_t window = band / division_.bands;
    if (inputs() * division_.windows * division_.bands * division_.time_slices <= kMostListedLinks) {
      for (const Node& spectra : spectra_[window]) link(spectra.name, name, share_bytes(band), spans_.deep);
    } else {
      if (readers_.empty() || readers_.back().frame != share_bytes(band) || readers_.back().window != window)
        readers_.push_back({share_bytes(band), window});
      readers_.back().names.push_back(name);
    }
    return {name, spectra_[window][0].path + spans_.deep};
  }

  void link_readers() {
    for (const auto& [frame, window, names] : readers_) {
      std::vector<std::string> writers;
      for (const Node& spectra : spectra_[window]) writers.push_back(spectra.name);
      links_ += fmt::format("\n[[link]]\nfrom = [\"{}\"]\nto = [\"{}\"]\nframe = {}\n", fmt::join(writers, "\", \""),
                            fmt::join(names, "\", \""), frame);
    }
  }

  void engine_node(const Node& engine, std::size_t band) {
    node(engine.name, "correlate",
         fmt::format("channels = {}, lag = {}{}{}", channels(band), engine.path.delay, time_slices(),
                     division_.time_slices > 1 ? ", exact = true" : ""));
  }

  Node add_engine(std::size_t number, std::size_t band) {
    if (design_.shares_spectra()) return add_engine_with_others(number, band);
    Node engine = add_reader(fmt::format("engine{}", number), band);
    engine_node(engine, band);
    return engine;
  }

  Node add_sliced_engines(std::size_t band) {
    Node sum = {fmt::format("combine{}", band)};
    for (std::size_t slice = 0; slice < division_.time_slices; ++slice) {
      const Node engine = add_engine(band * division_.time_slices + slice, band);
      link(engine.name, sum.name, 2 * result_bytes(band));
      sum.path = engine.path + spans_.hop;
    }
    node(sum.name, "combine",
         fmt::format("channels = {}, inputs = {}, lag = {}", channels(band), inputs(), sum.path.delay));
    return sum;
  }

  // One node takes the band off the network for all of them.
  Node add_engine_with_others(std::size_t number, std::size_t band) {
    const std::size_t width = division_.width(band);
    const Node whole = add_reader(fmt::format("band{}", number), band);
    node(whole.name, "corner_turn", fmt::format("channels = {}{}", width, time_slices()));
    Node engine = {fmt::format("engine{}", number), whole.path + spans_.hop};
    engine_node(engine, band);
    link(whole.name, engine.name, inputs() * share_bytes(band));
    for (const UserStage& stage : design_.array_stages) {
      const std::string name = fmt::format("{}{}", stage.type.name, band);
      user_node(name, stage,
                {{"channels", width}, {"first_channel", division_.first_channel(band)}, {"lag", engine.path.delay}},
                held_back(), {first_channel(band), first_channel(band) + width});
      link(whole.name, name, inputs() * share_bytes(band));
      link(name, "gather_" + stage.type.name, width * stage.channel_bytes, spans_.deep);
    }
    for (const UserStage& stage : design_.triggers) {
      if (stage.follows.empty())
        link(whole.name, "gather_" + stage.type.name, inputs() * share_bytes(band), spans_.deep);
    }
    whole_path_ = whole.path;
    if (design_.beams.empty()) return engine;
    const Node former = {fmt::format("beams{}", number), engine.path};
    link(whole.name, former.name, inputs() * share_bytes(band));
    add_beam_former(former, band, number % division_.time_slices);
    return engine;
  }

  void add_beam_former(const Node& former, std::size_t band, std::size_t slice) {
    const std::size_t spectra = kSpectraPerRound / division_.time_slices;
    const std::size_t average = design_.beam_average != 0
                                    ? design_.beam_average
                                    : std::clamp<std::size_t>(kSpectraPerRound / transform_.cell_rounds(), 1, spectra);
    insist(average <= spectra,
           fmt::format(
               "engines that divide time average a beam over {} spectra at most; `tidelock beam --average` does more",
               spectra));
    node(former.name, "tied_beam",
         fmt::format(
             "channels = {}, first_channel = {}, band_channels = {}, real = {}, polarisations = {}, average = {}, "
             "held_back = {}, lag = {}, control = {}{}{}",
             channels(band), transform_.first_kept + first_channel(band), transform_.channels, design_.real,
             design_.polarisations, average, held_back(), former.path.delay, design_.control, time_slices(),
             slice == 0 ? "" : fmt::format(", time_slice = {}", slice)));
    link_control(former);
    const std::size_t bytes = division_.width(band) * spectra / average * sizeof(float);
    for (const auto& [reader, towards] : beam_readers()) link(former.name, reader, bytes, spans_.deep);
    beam_bytes_ += bytes;
    beam_lag_ = (former.path + spans_.deep).delay;
  }

  void add_beam_label(const Beam& beam) {
    const std::string so_far = head() + nodes_;
    node("label_" + beam.name, "label",
         fmt::format("lag = {}, design = {}, graph_checksum = 0", beam_lag_,
                     checksum(std::as_bytes(std::span(so_far)))));
    output(beam.name, "label_" + beam.name, sizeof(Label) + beam_bytes_);
  }

  void add_trigger(const UserStage& stage) {
    const std::string& name = stage.type.name;
    const auto array =
        std::ranges::find(design_.array_stages, stage.follows, [](const UserStage& each) { return each.type.name; });
    const bool follows_array = array != design_.array_stages.end();
    const std::size_t channels = design_.bands() * design_.channels;
    const std::size_t bytes = follows_array           ? channels * array->channel_bytes
                              : stage.follows.empty() ? channels * inputs() * sizeof(Cell)
                                                      : beam_bytes_;
    const Span gathered = (stage.follows.empty() ? whole_path_ : whole_path_ + spans_.hop) + spans_.deep;
    if (!follows_array) node("gather_" + name, "gather", "");
    user_node(name, stage, {{"channels", channels}, {"lag", (gathered + spans_.hop).delay}}, held_back(),
              {0, channels});
    link("gather_" + (follows_array ? stage.follows : name), name, bytes);
    output(name, name, sizeof(Event));
  }

  std::string numbered(const char* name, std::size_t output) const {
    return division_.outputs == 1 ? name : fmt::format("{}{}", name, output);
  }

  Round settling() const {
    const std::size_t cells = design_.kurtosis_sigmas != 0 ? KurtosisFlagger::kWindowCells : 1;
    return cells * transform_.cell_rounds() + divide_up(2 * max_delay() * sizeof(Sample), frame_bytes());
  }
  Round expires() const { return std::llround(design_.observation.lasts_seconds() / design_.round_seconds()); }

  std::string unusual_antennas() const {
    std::string params = design_.is_real_array ? ", irreplaceable = true" : "";
    if (std::ranges::adjacent_find(design_.dishes_m, std::not_equal_to()) != design_.dishes_m.end())
      params += fmt::format(", dishes = [{}]", fmt::join(design_.dishes_m, ", "));
    if (design_.feeds != FeedAngles{})
      params += fmt::format(", feed_angles = [{}, {}]", design_.feeds.x_deg, design_.feeds.y_deg);
    return params;
  }

  void add_label(std::size_t number, Span path) {
    const std::string name = numbered("label", number);
    link_control({name, path});
    const std::string so_far = head() + nodes_ + links_;
    const std::string control = design_.control ? fmt::format(", control = true, lead = {}, flag_silent = {}",
                                                              design_.lead_s, design_.flag_silent_s)
                                                : "";
    node(name, "label",
         fmt::format("lag = {}, design = {}, graph_checksum = 0, polarisations = {}, "
                     "mount = '{}', telescope = '{}', dish = {}, settling = {}, expires = {}{}{}",
                     path.delay, checksum(std::as_bytes(std::span(so_far))), design_.polarisations, design_.mount,
                     design_.telescope, design_.dishes_m[0], settling(), expires(), unusual_antennas(), control));
    std::size_t frame = sizeof(Label);
    for (std::size_t band = division_.first_band(number); band < division_.first_band(number + 1); ++band) {
      frame += result_bytes(band);
    }
    output(numbered("visibilities", number), name, frame);
  }

  std::string frequencies_of(std::pair<std::size_t, std::size_t> channels) const {
    const double width_hz = design_.observation.bandwidth_hz;
    std::vector<double> hz;
    for (std::size_t channel = channels.first; channel < channels.second; ++channel) {
      const double share = static_cast<double>(channel % design_.channels) / static_cast<double>(design_.channels);
      hz.push_back(design_.band_hz(channel / design_.channels) + (share - (design_.real ? 0 : 0.5)) * width_hz);
    }
    return fmt::format("[{}]", fmt::join(hz, ", "));
  }

  // `channels` are the first and the end, counted through all the bands. `window` is the band of a lane's stage.
  void user_node(const std::string& name, const UserStage& stage, const std::map<std::string, std::size_t>& counts,
                 std::size_t held, std::pair<std::size_t, std::size_t> channels = {}, std::size_t window = 0) {
    const SampleClock clock = sample_clock(design_.observation, design_.round_seconds(), counts.at("lag"), held);
    std::map<std::string, std::string> offered = {
        {"polarisations", std::to_string(design_.polarisations)},
        {"round_s", fmt::format("{}", clock.round_s)},
        {"clock", fmt::format("[{}, {}, {}, {}]", clock.start, clock.first_s, clock.round_s, clock.leap_s)}};
    if (channels.second > 0) offered["frequencies"] = frequencies_of(channels);
    if (window != 0) offered["frequency"] = fmt::format("{}", design_.band_hz(window));
    for (const auto& [key, count] : counts) offered[key] = std::to_string(count);
    std::vector<std::string> params;
    for (const Parameter& taken : stage.type.params) {
      // A stage that is older than `clock` and the like may have a parameter of its own by such a name.
      if (!offered.contains(taken.name) || std::regex_search(stage.params, std::regex("\\b" + taken.name + " *=")))
        continue;
      params.push_back(fmt::format("{} = {}", taken.name, offered[taken.name]));
    }
    if (!stage.params.empty()) params.push_back(stage.params);
    node(name, stage.type.name, fmt::format("{}", fmt::join(params, ", ")));
  }

  void node(const std::string& name, const std::string& stage, const std::string& params) {
    nodes_ += fmt::format("\n[[node]]\nname = \"{}\"\nstage = \"{}\"\n", name, stage);
    if (!params.empty()) nodes_ += fmt::format("params = {{ {} }}\n", params);
  }

  void link(const std::string& from, const std::string& to, std::size_t frame) { link(from, to, frame, spans_.hop); }
  void link(const std::string& from, const std::string& to, std::size_t frame, Span span) {
    links_ += fmt::format("\n[[link]]\nfrom = \"{}\"\nto = \"{}\"\nframe = {}\n", from, to, frame);
    if (span != spans_.deep) links_ += fmt::format("delay = {}\nbound = {}\n", span.delay, span.bound);
  }

  // In one hop that is as long as those of the antennas' data together.
  void link_control(const Node& to) {
    if (!design_.control) return;
    link("control", to.name, sizeof(ControlFrame), to.path);
  }

  void output(const std::string& name, const std::string& from, std::size_t frame) {
    outputs_ += fmt::format("\n[[output]]\nname = \"{}\"\nfrom = \"{}\"\nframe = {}\n", name, from, frame);
  }

  const Design& design_;
  const std::vector<std::string> names_;
  const std::vector<Board> boards_;
  const Transform transform_;
  const Division division_;
  const Spans spans_;
  std::vector<std::vector<Node>> spectra_;  // By window and input: the node whose ports go to the engines.
  std::vector<Readers> readers_;
  Span whole_path_;  // To the nodes that share each band.
  Round beam_lag_ = 0;
  std::size_t beam_bytes_ = 0;  // Of each beam, from all bands.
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

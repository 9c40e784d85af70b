// filter_bank: splits one antenna's voltages into channels, and points it at the centre of the field.
//
//   inputs  Sample[16 * channels / cell_rounds]; then, if wanted, the control feed: a ControlFrame
//   ports   Cell[some channels], or a slice of their time: see scatter.hpp
//   params  those of an Observation and a Schedule; `position`; `input`, the number that corrections know it by; `lag`;
//           `taps`; `time_slices`; `real`, if the voltages are; `max_delay`, in samples, the same for all antennas; and
//           what holds until a correction changes it: `gain`, `phase`, `delay`, `delay_rate`, and `bandpass`, which has
//           a first channel, a last channel, a gain and a phase for each of any number of ranges; `orders`: see
//           orders.hpp; `moving_window`, which very few channels need: the window then follows the remainder of the
//           delay too; `cell_rounds`: see cells.hpp; `zoom`, the first channel to keep and how many; `known_as`, if
//           corrections know it by another number than `input`; `gain_channels`, if they and `bandpass` divide the band
//           otherwise than its transform does; `kurtosis`, the sigmas beyond which it flags interference; `keep_lines`,
//           the lowest and highest frequency of each range that it leaves alone; `short_windows`: see kurtosis.hpp;
//           `restore_clipped`: see polyphase.hpp; `band`, its number among several, and `called`, its input's name if
//           the feed has another; `channelised`, if its input is Sample[16][channels], spectra that `taps` have made;
//           `fixed`, the fields of a Correction that keep their first values: see correction.hpp;
//           `flag_limits`: see made_spectra.hpp
//
// Every antenna is held back by max_delay samples, give or take its own delay. The whole samples of that are taken
// from a ring, and the remainder is a phase slope across the channels. A delay beyond max_delay flags the input, and
// so does an idle scan, one whose time is up, or a time beyond the ephemeris. The phase follows the delay from one
// spectrum to the next. Spectra that were made already are not held back, and all their delay is a phase slope.
#include "radio/stages/filter_bank.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <tidelock/processor.hpp>

#include "radio/stages/bandpass.hpp"
#include "radio/stages/geometry.hpp"
#include "radio/stages/kurtosis.hpp"
#include "radio/stages/made_spectra.hpp"
#include "radio/stages/orders.hpp"
#include "radio/stages/phasor.hpp"
#include "radio/stages/polyphase.hpp"
#include "radio/stages/radio.hpp"
#include "radio/stages/round_by_round.hpp"
#include "radio/stages/scatter.hpp"

namespace tidelock::radio {
namespace {

// A whole number of cells, so that a frame is never split.
std::size_t ring_samples(const Setup& setup) {
  const std::size_t cell = transform_channels(setup) * kSpectraPerRound;
  return (2 + divide_up(2 * setup.get("max_delay"), cell)) * cell;
}

// With a phase that advances by `turns` from each spectrum to the next, and is 0 in the middle of the round.
void fill_spectra(float (&planes)[2][kSpectraPerRound], double turns) {
  const Phasor step = phasor(turns);
  Phasor turn = phasor(-turns * (kSpectraPerRound - 1) / 2);
  for (std::size_t spectrum = 0; spectrum < kSpectraPerRound; ++spectrum, turn = turn * step) {
    planes[0][spectrum] = static_cast<float>(turn.re);
    planes[1][spectrum] = static_cast<float>(turn.im);
  }
}

constexpr std::size_t kAimsAtOnce = 4;

// One for each of those, in pairs that every processor multiplies together, with the bits of Phasor's product.
struct Phasors {
  using Pair = double __attribute__((vector_size(16)));
  Pair re[kAimsAtOnce / 2] = {};
  Pair im[kAimsAtOnce / 2] = {};

  Phasor at(std::size_t i) const { return {re[i / 2][i % 2], im[i / 2][i % 2]}; }
  void set(std::size_t i, Phasor value) { re[i / 2][i % 2] = value.re, im[i / 2][i % 2] = value.im; }
  Phasors times(const Phasors& other) const {
    Phasors product;
    for (std::size_t i = 0; i < kAimsAtOnce / 2; ++i) {
      product.re[i] = re[i] * other.re[i] - im[i] * other.im[i];
      product.im[i] = re[i] * other.im[i] + im[i] * other.re[i];
    }
    return product;
  }
  Phasors times(Phasor one) const {
    Phasors all;
    for (std::size_t i = 0; i < kAimsAtOnce; ++i) all.set(i, one);
    return times(all);
  }
};

class FilterBank : public Stage {
 public:
  explicit FilterBank(const Setup& setup)
      : observation_(Observation::from(setup)),
        site_(observation_.site()),
        position_(observation_.earth_fixed(position_of(setup))),
        lag_(setup.get("lag")),
        max_delay_(setup.get("max_delay")),
        cell_rounds_(cell_rounds(setup)),
        channels_(transform_channels(setup)),
        zoom_(zoom_of(setup)),
        moves_window_(value_or(setup, "moving_window", false)),
        is_channelised_(is_channelised(setup)),
        flags_limits_(value_or(setup, "flag_limits", false)),
        scatter_(setup, zoom_.count),
        gains_(kAimsAtOnce * zoom_.count),
        cells_(cell_rounds_ > 1 ? divide_up(zoom_.count, cell_rounds_) * cell_rounds_ : rounds_at_once() * zoom_.count),
        polyphase_(channels_, is_channelised_ ? 1 : setup.get("taps"), setup.get<bool>("real"),
                   value_or(setup, "restore_clipped", false)),
        unwrapped_(polyphase_.span() + kLineParts),
        kept_{channels_, zoom_.first, static_cast<std::size_t>(setup.get("taps")), setup.get<bool>("real")},
        calibration_(static_cast<std::uint16_t>(known_as(setup)), order_grid(setup).channels,
                     has_foreign_orders(setup) ? kUnsetGain : Phasor{}, band_of(setup)),
        schedule_(setup),
        ring_(ring_samples(setup), kFlagged) {
    flag(cells_);
    if (const double sigmas = value_or(setup, "kurtosis", 0.0); sigmas > 0)
      flagger_.emplace(channels_with_lines(setup), sigmas, value_or(setup, "short_windows", false));
    const Calibration own = start_calibration(setup, calibration_);
    if (!own.bandpass().empty()) own_bandpass_.resize(zoom_.count);
    overlay(own.bandpass(), kept_, own_bandpass_);
    const LoggedOrders earlier = orders_of(setup);
    catch_up(calibration_, earlier);
    catch_up(schedule_, earlier);
  }

  void step(const Step& step) override {
    for (std::size_t done = 0; done < step.rounds;)
      done += cell_rounds_ == 1 ? run_cells(step, done) : run_part(step, done);
  }

  void state(State& state) override {
    aimed_.reset();
    state(ring_);
    calibration_.state(state);
    schedule_.state(state);
    if (cell_rounds_ > 1) state(cells_);
    if (flagger_) flagger_->state(state);
  }

 private:
  struct Orders {
    Direction centre;
    std::uint64_t corrections = 0;
    bool operator==(const Orders&) const = default;
  };
  struct Delay {
    double whole = 0;  // These two are in samples.
    double remainder = 0;
    double seconds_a_second = 0;
  };
  // Only a cache, which holds while the orders stand.
  struct Aims {
    Orders orders;
    Vector field;
    Round first;
    std::array<Delay, kAimsAtOnce> delays;
  };

  static void flag(std::span<Cell> cells) {
    for (Cell& cell : cells) cell.fill(kFlagged);
  }

  // Enough to fill the cache lines of thin links, and few enough for their cells to stay in the cache.
  std::size_t rounds_at_once() const { return std::clamp<std::size_t>(2048 / zoom_.count, 1, 16); }
  std::size_t frame_samples() const { return channels_ / cell_rounds_ * kSpectraPerRound; }
  double seconds_at(Round round) const {
    return static_cast<double>(round) * static_cast<double>(frame_samples()) / observation_.bandwidth_hz;
  }

  // When the middle of the window that ends with a round was sampled. The Earth has turned on while the ring held it
  // back.
  double sampled_at(Round round) const {
    const std::size_t age = max_delay_ + polyphase_.span() / 2;
    return seconds_at(round + 1) - static_cast<double>(age) / observation_.bandwidth_hz;
  }

  // These two run some of the step's rounds, from its frame `first` on, and return how many.
  std::size_t run_cells(const Step& step, std::size_t first) {
    const std::size_t rounds =
        std::min(step.rounds - first, rounds_at_once() - (step.round + first) % rounds_at_once());
    for (std::size_t i = 0; i < rounds; ++i) {
      list_upcoming(step, first, rounds, i);
      take(step, first + i, std::span(cells_).subspan(i * zoom_.count, zoom_.count));
    }
    scatter_.deal_rounds(cells_, step, first, rounds);
    return rounds;
  }

  // A deep link's slots are never in the cache. Each of the rounds that are dealt together fetches its share of their
  // ports' lines, and the next frame.
  void list_upcoming(const Step& step, std::size_t first, std::size_t rounds, std::size_t turn) {
    constexpr std::size_t kLineBytes = 64;
    std::size_t count = 0;
    const auto list = [&](const std::byte* bytes, std::size_t size) {
      const std::size_t lines = std::min(divide_up(size, kLineBytes), lines_.size() - count);
      for (std::size_t i = 0; i < lines; ++i) lines_[count + i] = bytes + i * kLineBytes;
      count += lines;
    };
    if (first + turn + 1 < step.rounds) list(step.inputs[0].later(first + turn + 1).data, step.inputs[0].size);
    const std::size_t ports = step.ports.size();
    if (ports < rounds) {
      for (const PortFrame& port : step.ports) list(port.later(first + turn).data, port.size);
    } else {
      for (std::size_t port = turn * ports / rounds, end = (turn + 1) * ports / rounds; port < end; ++port)
        list(step.ports[port].later(first).data, rounds * step.ports[port].size);
    }
    upcoming_ = std::span(lines_).first(count);
  }

  std::size_t run_part(const Step& step, std::size_t first) {
    const std::size_t past = (step.round + first + 1 - lag_) % cell_rounds_;  // A power of two, so this may wrap.
    const std::size_t rounds = std::min(step.rounds - first, cell_rounds_ - past);
    for (std::size_t i = 0; i < rounds; ++i) take(step, first + i, std::span(cells_).first(zoom_.count));
    scatter_.deal_part(cells_, past, step, first, rounds);
    return rounds;
  }

  // Writes the cells if this frame is their last. Before the antennas' first round they are still flags.
  void take(const Step& step, std::size_t frame, std::span<Cell> cells) {
    if (step.round + frame < lag_) return;
    const Round round = step.round + frame - lag_;
    const std::size_t head = round % (ring_.size() / frame_samples()) * frame_samples();
    std::memcpy(&ring_[head], step.inputs[0].later(frame).data, step.inputs[0].size);
    for (const InputFrame& control : step.inputs.subspan(1)) {
      calibration_.receive(control.later(frame).as<Correction>()[0]);
      schedule_.receive(control.later(frame).as<ScheduleChange>()[0], round);
    }
    const Correction& correction = calibration_.at(round);
    const Scan& scan = schedule_.at(round);
    if ((round + 1) % cell_rounds_ != 0) return;
    if (!channelise(round, head + frame_samples(), correction, scan, cells)) flag(cells);
    if (flagger_) flagger_->flag(round / cell_rounds_, cells);
  }

  // Of the samples up to `end` in the ring. Returns false if there is no good data.
  bool channelise(Round round, std::size_t end, const Correction& correction, const Scan& scan, std::span<Cell> cells) {
    const double seconds = sampled_at(round);
    if (scan.intent == Intent::idle || schedule_.has_moved_on(round) || seconds > observation_.lasts_seconds())
      return false;

    const Orders orders{scan.centre, calibration_.changes()};
    if (!aimed_ || aimed_->orders != orders || round - aimed_->first >= kAimsAtOnce * cell_rounds_)
      aim(round, orders, correction);
    const std::size_t cell = (round - aimed_->first) / cell_rounds_;
    const Delay& delay = aimed_->delays[cell];
    if (correction.gain == 0 || std::abs(delay.whole) > static_cast<double>(max_delay_)) return false;

    if (moves_window_) polyphase_.shift_window(delay.remainder);
    const auto fringe = fringe_turns(delay.seconds_a_second);
    const std::span<const Sample> samples = read_ring(end, max_delay_ + static_cast<std::int64_t>(delay.whole));
    const auto gains = std::span(gains_).subspan(cell * zoom_.count, zoom_.count);
    if (is_channelised_) {
      turn_spectra(samples, gains, fringe ? &*fringe : nullptr, cells, flags_limits_);
    } else {
      polyphase_.channelise(samples, zoom_.first, gains, fringe ? &*fringe : nullptr, cells, upcoming_);
    }
    flag_masked_channels(cells);
    return true;
  }

  std::span<const Sample> read_ring(std::size_t end, std::size_t held_back) {
    const std::size_t count = polyphase_.span();
    const std::size_t begin = (end + ring_.size() - held_back - count) % ring_.size();
    if (begin + unwrapped_.size() <= ring_.size()) return {&ring_[begin], count};
    const std::size_t before_wrap = std::min(count, ring_.size() - begin);
    std::copy_n(&ring_[begin], before_wrap, unwrapped_.data());
    std::copy_n(ring_.data(), count - before_wrap, unwrapped_.data() + before_wrap);
    return {unwrapped_.data(), count};
  }

  // Of those that are kept, in bandwidths from the frequency that the receiver mixes down to 0.
  double first_channel() const {
    return polyphase_.first_channel() + static_cast<double>(zoom_.first) / static_cast<double>(channels_);
  }

  // A line leaks into the channel on either side of it.
  std::vector<bool> channels_with_lines(const Setup& setup) const {
    require(value_or<std::int64_t>(setup, "line_blocks", 0) == 0,
            "this graph counts on the flagger to find its lines; write it again, and name them with --keep-line");
    const auto ranges = value_or(setup, "keep_lines", std::vector<double>{});
    const double width_hz = observation_.bandwidth_hz / static_cast<double>(channels_);
    std::vector<bool> has_line(zoom_.count);
    for (std::size_t channel = 0; channel < zoom_.count; ++channel) {
      const double hz = observation_.frequency_hz + first_channel() * observation_.bandwidth_hz +
                        static_cast<double>(channel) * width_hz;
      for (std::size_t at = 0; at + 1 < ranges.size(); at += 2)
        has_line[channel] = has_line[channel] || (ranges[at] - width_hz <= hz && hz <= ranges[at + 1] + width_hz);
    }
    return has_line;
  }

  // For the cell that ends with round `first`, and the next few. Each channel's gain waits for the last one's, so
  // several cells' take hardly longer than one's.
  void aim(Round first, const Orders& orders, const Correction& correction) {
    const bool is_same_field = aimed_ && aimed_->orders.centre == orders.centre;
    if (!aimed_ || aimed_->orders.corrections != orders.corrections) {
      bandpass_ = own_bandpass_;
      if (!calibration_.bandpass().empty()) bandpass_.resize(zoom_.count);
      overlay(calibration_.bandpass(), kept_, bandpass_);
    }
    aimed_ = {orders, is_same_field ? aimed_->field : unit_vector(orders.centre), first};
    Phasors gains;
    Phasors slopes;
    for (std::size_t cell = 0; cell < kAimsAtOnce; ++cell) {
      const double seconds = std::min(sampled_at(first + cell * cell_rounds_), observation_.lasts_seconds());
      const Vector centre = Earth(observation_, site_, seconds).apparent(aimed_->field);
      const double late = correction.delay_s + correction.delay_rate * (seconds - seconds_at(correction.from));
      const double early = dot(position_, centre) / kLightSpeed - late;
      const double samples = early * observation_.bandwidth_hz;
      const double whole = is_channelised_ ? 0 : std::floor(samples + 0.5);
      const double remainder = samples - whole;
      aimed_->delays[cell] = {whole, remainder, advance_rate(position_, centre) - correction.delay_rate};
      const double turns = correction.phase_deg / 360 - early * observation_.frequency_hz;
      gains.set(cell, Phasor{correction.gain, 0} * phasor(turns - remainder * first_channel()));
      slopes.set(cell, phasor(-remainder / static_cast<double>(channels_)));
    }
    bandpass_.empty() ? set_gains<true>(gains, slopes) : set_gains<false>(gains, slopes);
  }

  template <bool kFlat>
  void set_gains(Phasors gains, Phasors slopes) {
    const std::size_t count = zoom_.count;
    for (std::size_t channel = 0; channel < count; ++channel, gains = gains.times(slopes)) {
      const Phasors all = kFlat ? gains : gains.times(bandpass_[channel]);
      for (std::size_t cell = 0; cell < kAimsAtOnce; ++cell) gains_[cell * count + channel] = narrowed(all.at(cell));
    }
  }

  // The gains are right for the middle of the round. Most arrays need no more, and are spared the work: a fringe that
  // is left to drift by kStillTurns in a round loses under 7 millionths of its flux.
  std::optional<FringeTurns> fringe_turns(double seconds_a_second) const {
    constexpr double kStillTurns = 1e-3;
    const auto channels = static_cast<double>(channels_);
    // A spectrum lasts one cycle of the channels' spacing, so these are its turns for each channel above 0 Hz.
    const double turns = -seconds_a_second;
    const double first = (observation_.frequency_hz / observation_.bandwidth_hz + first_channel()) * channels;
    if (std::abs(turns) * (first + channels) * kSpectraPerRound < kStillTurns) return std::nullopt;
    FringeTurns fringe = {};
    fill_spectra(fringe.first, turns * first);
    fill_spectra(fringe.step, turns);
    return fringe;
  }

  void flag_masked_channels(std::span<Cell> cells) const {
    for (std::size_t channel = 0; channel < bandpass_.size(); ++channel) {
      if (is_mask(bandpass_[channel])) cells[channel].fill(kFlagged);
    }
  }

  const Observation observation_;
  const Vector site_;
  const Vector position_;
  const Round lag_;
  const std::int64_t max_delay_;
  const std::size_t cell_rounds_;
  const std::size_t channels_;
  const Zoom zoom_;
  const bool moves_window_;
  const bool is_channelised_;
  const bool flags_limits_;
  const Scatter scatter_;
  std::vector<Complex> gains_;  // Of each cell that has been aimed.
  std::vector<Cell> cells_;     // Of the last few rounds, or those that are still leaving.
  Polyphase polyphase_;
  std::vector<Sample> unwrapped_;
  std::optional<Aims> aimed_;
  std::array<const std::byte*, 160> lines_ = {};
  std::span<const std::byte* const> upcoming_;  // Of those.
  const Channels kept_;
  std::vector<Phasor> own_bandpass_;  // What lies beneath foreign orders. Both are by kept channel, or empty if flat.
  std::vector<Phasor> bandpass_;      // As last aimed.

  Calibration calibration_;
  Schedule schedule_;
  std::vector<Sample> ring_;
  std::optional<KurtosisFlagger> flagger_;
};

void check(const Setup& setup) {
  Observation::from(setup);
  position_of(setup);
  scans_of(setup);
  const std::size_t bytes = setup.input_bytes[0];
  require(std::has_single_bit(bytes) && bytes >= 4 * sizeof(Cell) && bytes <= kMaxFrameChannels * sizeof(Cell),
          "give its first input a frame of 32 bytes for each channel, with 4, 8, 16, ... or 4096 channels");
  if (setup.input_bytes.size() > 1) check_control_input(setup.input_bytes[1]);
  require(transform_channels(setup) <= kMaxTransform, "lower cell_rounds, for at most 262144 channels across the band");
  [[maybe_unused]] const Scatter scatter(setup, zoom_of(setup).count);
  const double sigmas = value_or(setup, "kurtosis", 0.0);
  require(sigmas == 0 || (sigmas >= 2 && sigmas <= 10), "give kurtosis as 0, or from 2 to 10 sigmas");
  require(value_or(setup, "keep_lines", std::vector<double>{}).size() % 2 == 0,
          "give keep_lines a lowest and a highest frequency for each");
  require(!is_channelised(setup) || (setup.get("max_delay") == 0 && !setup.get<bool>("real") &&
                                     zoom_of(setup).count * sizeof(Cell) == bytes && cell_rounds(setup) == 1),
          "spectra that were made already are complex, and have max_delay = 0, no zoom and no cell_rounds");
  initial_corrections(setup);
  orders_of(setup);
}

Cost cost(const Setup& setup) {
  const bool flags = value_or(setup, "kurtosis", 0.0) > 0;
  const std::size_t channel_bytes =
      (cell_rounds(setup) > 1 ? sizeof(Cell) : 0) + (flags ? 16 * KurtosisFlagger::kWindowCells : 0);
  return {.round_ns = ((is_channelised(setup) ? 2 : by_processor(setup, 8, 1, 0.7)) + (flags ? 0.4 : 0)) *
                      static_cast<double>(setup.input_bytes[0]),
          .state_bytes = ring_samples(setup) * sizeof(Sample) + zoom_of(setup).count * channel_bytes};
}

}  // namespace

StageType filter_bank_type() {
  const std::vector<Parameter> own = {
      {"position", Kind::reals},
      {"input", Kind::integer, std::nullopt, 0, kMaxInputs - 1},
      lag_parameter(),
      {"taps", Kind::integer, 4, 1, kMaxTaps},
      time_slices_parameter(),
      cell_rounds_parameter(),
      zoom_parameter(),
      {"known_as", Kind::integer, -1, -1, kMaxInputs - 1},
      {"gain_channels", Kind::integer, 0, 0, kMaxTransform},
      {"real", Kind::boolean, false},
      {"channelised", Kind::boolean, false},
      band_parameter(),
      {"called", Kind::text, std::string()},
      // Gains up to 9% of the flux with 4 channels, and nothing worth its time with many. `correlator` turns it on
      // where 2% could be lost. See journal/bugs/366-few-channels-lose-flux.md.
      {"moving_window", Kind::boolean, false},
      // Takes carriers and bursts out of the sums, for about 1 us a round. Off, since it also takes out a little noise,
      // and a bright pulse. Turn it on at a site with interference. See journal/observatory/spectral-kurtosis.md.
      {"kurtosis", Kind::real, 0.0},
      {"keep_lines", Kind::reals, std::vector<double>{}},
      // Stored graphs have these two. Such a graph can be read, but only the stages that were stored with it run it.
      {"line_blocks", Kind::integer, 0, 0, 64},
      {"line_stride", Kind::integer, 0, 0, 1 << 20},
      // These two gain a carrier's first cells, and up to 3% of the flux. They are off so that a graph file keeps its
      // bits, and `correlator` always turns them on. See journal/bugs/1386-small-errors-of-the-science.md.
      {"short_windows", Kind::boolean, false},
      {"restore_clipped", Kind::boolean, false},
      // Keeps spectra that the antenna clipped out of the sums. It is off for the same reason, and `correlator
      // --channelised` always turns it on. See journal/bugs/4623-clipped-spectra-pass-as-good.md.
      {"flag_limits", Kind::boolean, false},
      {"max_delay", Kind::integer, 1024, 0, 1 << 26},
      {"gain", Kind::real, 1.0},
      {"phase", Kind::real, 0.0},
      {"delay", Kind::real, 0.0},
      {"delay_rate", Kind::real, 0.0},
      {"fixed", Kind::integer, 0, 0, 15},
      {"bandpass", Kind::reals, std::vector<double>{}},
      orders_parameter()};
  return {.name = "filter_bank",
          .inputs = {1, 2},
          .ports = {1},
          .params = Observation::parameters(Schedule::parameters(own)),
          .check = check,
          .cost = cost,
          .make = make<FilterBank>,
          .most_rounds = kMostRounds};
}

}  // namespace tidelock::radio

// A critically sampled polyphase filter bank: a Hann-windowed sinc, folded and Fourier transformed.
// White noise comes out as large as it went in.
#pragma once

#include "radio/stages/fft_plan.hpp"

namespace tidelock::radio {

// The share of their correlation that two signals lose if one is shifted against the other by a part of a channel.
double shift_loss(std::size_t taps, double channels);
// The same, if one is late by a small part of the time between two spectra.
double delay_loss(std::size_t taps, double spectra);
// A channel's noise bandwidth, as a share of the channels' spacing. Spectra overlap, so a sum of many is as noisy as
// one of only this share of them would be if they did not.
double noise_bandwidth(std::size_t taps);

class Polyphase {
 public:
  Polyphase(std::size_t channels, std::size_t taps, bool real, bool restores_clipped = false);

  // How many samples a cell's spectra are made from. Cells overlap by all but one tap.
  std::size_t span() const { return (taps_ - 1 + kSpectraPerRound) * channels_; }
  // In bandwidths from the frequency that the receiver mixes down to 0.
  double first_channel() const { return real_ ? 0 : -0.5; }

  // Moves the window as if the signal were later by that part of a sample. Gains can do so only for a channel's middle.
  void shift_window(double samples);

  // A spectrum is flagged if any sample under its window is. All are saturated if the digitiser was.
  // If it clipped fewer values than that takes, `restores_clipped` makes up for the flux that those cost,
  // with 8 bits or with 4.
  // It makes a cell for each channel from `first` on. After the samples there are kLineParts more that can be read.
  void channelise(std::span<const Sample> samples, std::size_t first, std::span<const Complex> gains,
                  const FringeTurns* fringe, std::span<Cell> cells, std::span<const std::byte* const> upcoming = {});

 private:
  void spread_flags(std::span<const Sample> samples, std::span<Cell> cells) const;

  const Kernels& kernels_ = chosen_kernels();
  std::size_t channels_;
  std::size_t taps_;
  bool real_;
  bool restores_clipped_;
  FftPlan plan_;
  std::vector<WindowLine> window_;
  std::vector<PointScratch> scratch_;
  std::vector<Complex> raised_gains_;
};

}  // namespace tidelock::radio

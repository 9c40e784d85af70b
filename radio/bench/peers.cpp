// Times whole stages against libraries that do only their arithmetic, in turns and on one core:
//
//   OMP_NUM_THREADS=1 OPENBLAS_CORETYPE=Haswell taskset -c 2 build/radio_peers
//
// The libraries get data that is in their own format and in the cache. Rates count only the wanted triangle.
#include <cblas.h>
#include <dnnl.h>
#include <fftw3.h>
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <functional>

#include "radio/stages/kernels/kernels.hpp"
#include "radio/tests/unit/rig.hpp"

namespace tidelock::radio {
namespace {

constexpr int kInputs = 512;
constexpr int kSpectra = 512;  // In one call of a library, and one step of the engine.

double microseconds(const std::function<void()>& work) {
  work();
  const std::clock_t start = std::clock();
  int calls = 0;
  for (; std::clock() - start < CLOCKS_PER_SEC / 2; ++calls) work();
  return 1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / calls;
}

void compare(const std::string& name, double rounds, Rig& ours, const std::function<void()>& theirs) {
  fmt::print("{:<48}", name);
  for (int turn = 0; turn < 3; ++turn) {
    const double stage = microseconds([&] { ours.step(); });
    const double peer = microseconds(theirs);
    fmt::print("  {:6.2f} / {:6.2f} = {:.2f}", stage / rounds, peer / rounds, stage / peer);
  }
  fmt::print("\n");
}

template <class Part>
void fill_with_noise(std::span<Part> parts) {
  static std::mt19937 random;
  std::normal_distribution<double> noise(0, kNominalRms);
  for (Part& part : parts) part = static_cast<Part>(std::lround(noise(random)));
}

// It has half of one channel's time, and so a link of 16 bytes from each input.
Rig engine() {
  constexpr std::int64_t kIntegration = 20000;
  Rig rig(correlate_type(),
          {{{"channels", 1}, {"time_slices", 2}, {"integration", kIntegration}, {"lag", 0}, {"exact", true}},
           std::vector<std::size_t>(kInputs, sizeof(Cell) / 2),
           {2 * slice_bytes(1, kInputs, kIntegration)}},
          kSpectra / 8);
  for (std::size_t input = 0; input < kInputs; ++input) fill_with_noise(rig.input<std::int8_t>(input));
  return rig;
}

// A whole product of real matrices has as many multiplications as the complex triangle.
void against_gemm(std::string_view kernels) {
  constexpr std::int64_t kDepth = 2 * std::int64_t{kSpectra};
  std::vector<std::uint8_t> rows(kInputs * kDepth);
  std::vector<std::int8_t> columns(rows.size());
  std::vector<std::int32_t> sums(std::size_t{kInputs} * kInputs);
  fill_with_noise(std::span(rows));
  fill_with_noise(std::span(columns));
  const std::int32_t zero = 0;
  Rig ours = engine();
  compare(fmt::format("{} engine, oneDNN's int8 GEMM", kernels), kSpectra / 8.0, ours, [&] {
    dnnl_gemm_u8s8s32('N', 'T', 'F', kInputs, kInputs, kDepth, 1, rows.data(), kDepth, 0, columns.data(), kDepth, 0, 1,
                      sums.data(), kInputs, &zero);
  });
}

void against_herk(std::string_view kernels) {
  std::vector<float> spectra(std::size_t{2} * kInputs * kSpectra);
  std::vector<float> sums(std::size_t{2} * kInputs * kInputs);
  fill_with_noise(std::span(spectra));
  Rig ours = engine();
  compare(fmt::format("{} engine, OpenBLAS's cherk", kernels), kSpectra / 8.0, ours, [&] {
    cblas_cherk(CblasRowMajor, CblasLower, CblasNoTrans, kInputs, kSpectra, 1, spectra.data(), kSpectra, 1, sums.data(),
                kInputs);
  });
}

void against_fft(std::string_view kernels, int channels) {
  const std::size_t bytes = channels * sizeof(Cell);
  const int rounds = std::max(1, 4096 / channels);
  Rig ours(filter_bank_type(), {antenna_params({{"lag", 0}, {"frequency", 150e6}}), {bytes}, {bytes}}, rounds);
  fill_with_noise(ours.input<std::int8_t>());
  const std::unique_ptr<fftwf_complex, decltype(&fftwf_free)> in(fftwf_alloc_complex(bytes / 2), fftwf_free);
  const std::unique_ptr<fftwf_complex, decltype(&fftwf_free)> out(fftwf_alloc_complex(bytes / 2), fftwf_free);
  fftwf_plan plan = fftwf_plan_many_dft(1, &channels, kSpectraPerRound, in.get(), nullptr, 1, channels, out.get(),
                                        nullptr, 1, channels, FFTW_FORWARD, FFTW_PATIENT);
  fill_with_noise(std::span(reinterpret_cast<float*>(in.get()), bytes));
  compare(fmt::format("{} filter bank of {}, FFTW's transforms", kernels, channels), rounds, ours, [&] {
    for (int round = 0; round < rounds; ++round) fftwf_execute(plan);
  });
  fftwf_destroy_plan(plan);
}

}  // namespace
}  // namespace tidelock::radio

int main() {
  using namespace tidelock::radio;
  fmt::print("microseconds for a round: the stage's / the library's, three times\n");
  for (const Kernels* kernels : usable_kernels()) {
    if (kernels == &kScalarKernels) continue;
    setenv("TIDELOCK_KERNELS", std::string(kernels->name).c_str(), 1);
    (kernels->name == "avx512" ? against_gemm : against_herk)(kernels->name);
    for (const int channels : {128, 4096}) against_fft(kernels->name, channels);
  }
}

#include "radio/stages/kernels/kernels.hpp"

#include <cstdlib>
#include <stdexcept>
#include <string>

namespace tidelock::radio {

std::vector<const Kernels*> usable_kernels() {
  std::vector<const Kernels*> usable = {&kScalarKernels};
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) usable.push_back(&kAvx2Kernels);
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vnni")) usable.push_back(&kAvx512Kernels);
#endif
  return usable;
}

const Kernels& chosen_kernels() {
  // Lets one CPU show that all kernels give the same bits; no gain in speed was measured. Unset, the widest are used.
  // Set it to test or to compare them. See journal/observatory/correlator-same-bits.md.
  const char* wanted = std::getenv("TIDELOCK_KERNELS");
  if (wanted == nullptr) return *usable_kernels().back();
  std::string names;
  for (const Kernels* kernels : usable_kernels()) {
    if (kernels->name == wanted) return *kernels;
    names.append(" ").append(kernels->name);
  }
  throw std::runtime_error("unset TIDELOCK_KERNELS, or name one that this CPU can run:" + names);
}

}  // namespace tidelock::radio

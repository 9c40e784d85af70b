#include "radio/stages/kernels/kernels.hpp"

#include <tidelock/processor.hpp>

namespace tidelock::radio {

std::vector<const Kernels*> usable_kernels() {
  std::vector<const Kernels*> usable = {&kScalarKernels};
#ifdef __x86_64__
  if (this_processor() >= Processor::avx2) usable.push_back(&kAvx2Kernels);
  if (this_processor() >= Processor::avx512) usable.push_back(&kAvx512Kernels);
#endif
  return usable;
}

const Kernels& chosen_kernels() { return *usable_kernels().back(); }

}  // namespace tidelock::radio

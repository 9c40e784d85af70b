#include "link/loans.hpp"

#include <bit>

namespace tidelock {
namespace {

// A loan is one word, so that the writer's extending it and the reader's ending it cannot both succeed. It holds the
// buffer's number, counted from 1, and the low bits of the frame at which the loan ends.
constexpr int kBufferBits = 16;
constexpr std::uint64_t kNoLoan = 0;
constexpr std::uint64_t loan_of(std::uint64_t buffer, Round end) { return end << kBufferBits | buffer; }
constexpr std::uint32_t buffer_of(std::uint64_t loan) { return loan % (1U << kBufferBits); }

}  // namespace

// Always the lowest, so that as few as possible are ever touched.
std::uint64_t Loans::take_buffer(std::uint32_t core) {
  for (std::uint32_t lent = ledger(core);;) {
    const std::uint32_t lowest = std::countr_one(lent);
    if (lowest >= kBuffersPerCore) return kNoLoan;
    if (ledger(core).compare_exchange_weak(lent, lent | 1U << lowest)) return core * kBuffersPerCore + lowest + 1;
  }
}

void Loans::borrow(Ring& ring, Round end, std::uint32_t core) {
  if (!ring.place().borrows) return;
  RingCounters& counters = ring.counters();
  std::uint64_t loan = counters.loan;
  // If the reader ends the loan first, this fails, and leaves kNoLoan in `loan`.
  if (loan != kNoLoan) counters.loan.compare_exchange_strong(loan, loan_of(buffer_of(loan), end));
  // A link's frames are all in one place, so only an empty one can move.
  if (loan == kNoLoan && ring.read() == ring.written()) {
    loan = take_buffer(core);
    counters.loan_start.store(ring.written(), std::memory_order_relaxed);
    if (loan != kNoLoan) counters.loan = loan_of(loan, end);
  }
  point(ring, loan);
}

void Loans::follow(Ring& ring) const {
  if (ring.place().borrows) point(ring, ring.counters().loan);
}

void Loans::give_back_if_drained(Ring& ring) {
  if (!ring.place().borrows) return;
  std::uint64_t loan = ring.counters().loan;
  if (loan == kNoLoan || loan != loan_of(buffer_of(loan), ring.read())) return;
  const std::uint32_t index = buffer_of(loan) - 1;
  if (ring.counters().loan.compare_exchange_strong(loan, kNoLoan)) {
    ledger(index / kBuffersPerCore) &= ~(1U << index % kBuffersPerCore);
  }
}

void Loans::point(Ring& ring, std::uint64_t loan) const {
  if (loan == kNoLoan) return ring.keep_frames_at(ring.place().slots_offset, 0);
  ring.keep_frames_at(place_.buffers_offset + (buffer_of(loan) - 1) * place_.buffer_bytes,
                      ring.counters().loan_start.load(std::memory_order_relaxed));
}

}  // namespace tidelock

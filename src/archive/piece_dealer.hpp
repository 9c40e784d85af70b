// Has an export's pieces written, each by a machine that holds its rounds if one is free.
//
// Nobody is asked whether a worker is alive. A piece that is overdue is given to a second one as well, and whichever
// comes last is replaced. That covers a frozen machine, a partition and a hung file system alike.
#pragma once

#include <set>

#include "archive/workers.hpp"

namespace tidelock::archive {

class PieceDealer {
 public:
  // `wanted` are positions among `pieces`, which must outlive it.
  PieceDealer(Workers& workers, const Plan& run, const std::vector<Piece>& pieces, const std::set<std::size_t>& wanted);

  bool finished() const { return waiting_.empty() && loans_.empty(); }

  std::function<void(std::size_t piece, const Written&, MachineId by)> on_written;  // Once for each.

 private:
  using Worker = Workers::Worker;
  struct Loan {
    std::size_t piece = 0;
    Time since{};
    int patience = 1;        // Grows with each copy, so that a slow file system is not buried in them.
    bool is_shared = false;  // Another worker has been given it since.
  };

  void deal();
  void deal_to(Worker& worker);
  std::optional<Loan> take_waiting(const Worker& worker);
  std::optional<Loan> take_overdue();
  bool is_overdue(const Loan& loan) const;
  bool machines_get_on() const;
  void on_change(Worker& worker);
  void receive(Worker& worker, const Message& message);

  Workers& workers_;
  const std::vector<Piece>& pieces_;
  std::set<std::size_t> waiting_;
  std::map<MachineId, std::deque<std::size_t>> held_by_;  // Some may have stopped waiting.
  std::map<Worker*, Loan> loans_;
  Duration usual_ = 0s;  // For a piece. It follows the slower ones.
  Ticker ticker_;
};

}  // namespace tidelock::archive

// The right bytes for a graph of reference stages, quickly, and with none of the runtime's code. graph.py builds
// it and describes the graph on its standard input.
//
// In `noise` and `mix`, word j depends only on words with the same j mod 1024. So the 1024 columns are cut into strips,
// and each thread runs the whole graph on one strip, which fits in its cache.
#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <iostream>
#include <vector>

namespace {

using Word = std::uint32_t;
constexpr Word kPageWords = 1024;
constexpr Word kStripWords = 16;
using Row = Word __attribute__((vector_size(kStripWords * sizeof(Word))));
constexpr Row kLanes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

struct Wire {
  std::size_t from = 0;
  long to = 0;  // Negative for an output.
  Word delay = 0;
  Word words = 0;
  Word slots = 0;  // A power of two, with room for the delay and a stride.
  Word rows() const { return (words + kPageWords - 1) / kPageWords; }
};

struct Node {
  bool mixes = false;
  Word seed = 0;
  Word pages = 0;
  Word work = 0;
  std::vector<std::size_t> inputs;
  std::vector<std::size_t> ports;
};

template <class Words>
Words hash(Words x) {
  x = (x ^ (x >> 16)) * 0x7FEB352DU;
  x = (x ^ (x >> 15)) * 0x846CA68BU;
  return x ^ (x >> 16);
}

Row stir(Row state, Row value) { return (state << 5 | state >> 27) * 0x9E3779B1U + value; }

class Strip {
 public:
  Strip(const std::vector<Node>& nodes, const std::vector<Wire>& wires, Word column)
      : nodes_(nodes), wires_(wires), column_(column) {
    for (const Wire& wire : wires) frames_.emplace_back(std::size_t{wire.slots} * wire.rows());
    for (const Node& node : nodes) {
      auto& pages = states_.emplace_back(node.mixes ? node.pages : 0);
      for (Word page = 0; page < pages.size(); ++page)
        pages[page] = hash(node.seed + page * kPageWords + column + kLanes);
    }
  }

  // No link's delay may be less than `count`, so that the nodes can take their turns in any order.
  void stride(std::uint64_t first, std::uint64_t count) {
    for (std::size_t node = 0; node < nodes_.size(); ++node) {
      for (std::uint64_t round = first; round < first + count; ++round)
        nodes_[node].mixes ? mix(node, round) : noise(nodes_[node], round);
    }
  }

  void copy_output(std::size_t wire, std::uint64_t round, Word* to) {
    for (Word row = 0, j = column_; j < wires_[wire].words; ++row, j += kPageWords) {
      std::memcpy(to + j, frame(wire, round) + row, std::min(kStripWords, wires_[wire].words - j) * sizeof(Word));
    }
  }

 private:
  Row* frame(std::size_t wire, std::uint64_t round) {
    return &frames_[wire][(round & (wires_[wire].slots - 1)) * wires_[wire].rows()];
  }

  void noise(const Node& node, std::uint64_t round) {
    const Word key = hash(hash(hash(node.seed + 1) + static_cast<Word>(round >> 32)) + static_cast<Word>(round));
    for (const std::size_t wire : node.ports) {
      Row* rows = frame(wire, round + wires_[wire].delay);
      for (Word row = 0; row < wires_[wire].rows(); ++row)
        rows[row] = hash(key + (row * kPageWords + column_ + kLanes) * 0x9E3779B9U);
    }
  }

  void mix(std::size_t id, std::uint64_t round) {
    const Node& node = nodes_[id];
    Row& page = states_[id][node.pages == 1 ? 0 : round % node.pages];
    Row state = page;
    for (const std::size_t wire : node.inputs) {
      const Row* rows = frame(wire, round);
      for (Word row = 0; row < wires_[wire].rows(); ++row) {
        state = row * kPageWords + column_ + kLanes < wires_[wire].words ? stir(state, rows[row]) : state;
      }
    }
    for (Word pass = 0; pass < node.work; ++pass) state = stir(state, column_ + kLanes);
    page = state;
    for (Word port = 0; port < node.ports.size(); ++port) {
      const std::size_t wire = node.ports[port];
      Row* rows = frame(wire, round + wires_[wire].delay);
      for (Word row = 0; row < wires_[wire].rows(); ++row) rows[row] = state + port + row;
    }
  }

  const std::vector<Node>& nodes_;
  const std::vector<Wire>& wires_;
  Word column_;
  std::vector<std::vector<Row>> frames_;  // By wire.
  std::vector<std::vector<Row>> states_;  // By node.
};

}  // namespace

int main() {
  std::uint64_t rounds = 0;
  std::size_t node_count = 0;
  std::size_t wire_count = 0;
  std::size_t output = 0;
  std::cin >> rounds >> node_count >> wire_count >> output;
  std::vector<Node> nodes(node_count);
  std::vector<Wire> wires(wire_count);
  Word stride = 32;
  for (Node& node : nodes) std::cin >> node.mixes >> node.seed >> node.pages >> node.work;
  for (std::size_t id = 0; id < wire_count; ++id) {
    Wire& wire = wires[id];
    std::cin >> wire.from >> wire.to >> wire.delay >> wire.words;
    nodes.at(wire.from).ports.push_back(id);
    if (wire.to < 0) continue;
    nodes.at(wire.to).inputs.push_back(id);
    stride = std::min(stride, wire.delay);
  }
  for (Wire& wire : wires) wire.slots = std::bit_ceil(wire.delay + stride);

  const std::size_t words = wires.at(output).words;
  std::vector<Strip> strips;
  for (Word column = 0; column < std::min<std::size_t>(kPageWords, words); column += kStripWords)
    strips.emplace_back(nodes, wires, column);
  const std::uint64_t batch = std::max<std::size_t>(1, (std::size_t{1} << 20) / words);
  std::vector<Word> frames(batch * words);
  for (std::uint64_t first = 0; first < rounds; first += batch) {
    const std::uint64_t count = std::min(batch, rounds - first);
#pragma omp parallel for schedule(dynamic)
    for (Strip& strip : strips) {
      for (std::uint64_t i = 0; i < count; ++i) {
        if (i % stride == 0) strip.stride(first + i, std::min<std::uint64_t>(stride, count - i));
        strip.copy_output(output, first + i, &frames[i * words]);
      }
    }
    if (std::fwrite(frames.data(), sizeof(Word) * words, count, stdout) != count) return 1;
  }
}

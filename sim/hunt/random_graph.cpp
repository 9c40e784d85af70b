#include "hunt/random_graph.hpp"

#include <fmt/format.h>

#include <optional>
#include <vector>

namespace tidelock::sim {
namespace {

class GraphWriter {
 public:
  GraphWriter(Random& random, std::uint32_t machines, std::uint64_t most_frame_bytes)
      : random_(random), machines_(machines), most_frame_bytes_(most_frame_bytes) {
    const std::uint64_t parts = random.chance(0.8) ? 1 : random.between(2, 3);
    for (std::uint64_t part = 0; part < parts; ++part) add_part(random.between(1, 6 / parts));
  }
  std::string text() const { return text_; }

  void widen() { add_part(random_.between(machines_, 4 * std::uint64_t{machines_})); }

  void add_crowd() {
    const std::size_t small = nodes_.size();
    const std::uint64_t homes = random_.between(1, 2);
    for (std::uint64_t left = random_.between(10, 40); left > 0;) {
      const std::uint64_t size = random_.between(1, left);
      left -= size;
      const std::size_t root = add_tree(size, random_.below(homes));
      const std::size_t reader = random_.below(small);
      nodes_[reader].is_source || random_.chance(0.2) ? add_output(root) : add_link(root, reader);
    }
    // A second port, or a link back, takes a node and all that it feeds out of their branch.
    for (std::uint64_t extra = random_.below(3); extra > 0; --extra) {
      const std::size_t from = random_.below(nodes_.size());
      add_link(from, random_.between(small, nodes_.size() - 1));
    }
    if (random_.chance(0.15)) add_hub();
  }

 private:
  struct Node {
    bool is_source = false;
    std::uint64_t frame_bytes = 0;  // An input node's ports all have one size.
    bool has_port = false;
  };

  std::uint64_t draw_frame_bytes() { return 4 * random_.any_scale(1, most_frame_bytes_ / 4); }

  // Feeds are dear to simulate, so a crowd, whose nodes have a home, has few.
  void add_node(bool is_source, std::optional<std::uint64_t> home = {}) {
    const bool is_feed = is_source && random_.chance(home ? 0.1 : 0.75);
    text_ += fmt::format("[[node]]\nname = 'n{}'\n", nodes_.size());
    text_ += is_feed ? "stage = 'input'\n"
                     : fmt::format("stage = '{}'\nparams.seed = {}\n", is_source ? "noise" : "mix", random_.below(99));
    if (!home && random_.chance(0.4)) home = random_.below(machines_);
    if (home) text_ += fmt::format("machine = 'm{}'\n", *home);
    nodes_.push_back({is_source, is_feed ? draw_frame_bytes() : 0});
  }

  void add_port(std::size_t from) {
    nodes_[from].has_port = true;
    const std::uint64_t bytes = nodes_[from].frame_bytes != 0 ? nodes_[from].frame_bytes : draw_frame_bytes();
    text_ += fmt::format("from = 'n{}'\nframe = {}\n", from, bytes);
  }

  void add_link(std::size_t from, std::size_t to) {
    if (nodes_[to].is_source) return;
    const std::uint64_t delay = random_.any_scale(1, 24);
    text_ += fmt::format("[[link]]\nto = 'n{}'\ndelay = {}\nbound = {}\n", to, delay, delay + random_.any_scale(1, 24));
    add_port(from);
  }

  void add_output(std::size_t from) {
    text_ += fmt::format("[[output]]\nname = 'o{}'\n", outputs_++);
    add_port(from);
  }

  // A chain, then links between any two nodes, which make cycles, self-links and parallel links.
  void add_part(std::uint64_t size) {
    const std::size_t first = nodes_.size();
    const std::size_t last = first + size - 1;
    for (std::size_t id = first; id <= last; ++id) add_node(random_.chance(id == first ? 0.85 : id == last ? 0 : 0.25));
    for (std::size_t id = first; id <= last; ++id) add_link(id == first ? last : id - 1, id);
    for (std::size_t id = first; id < last; ++id) {
      if (!nodes_[id].has_port) add_link(id, last);
    }
    for (std::uint64_t extra = random_.below(size + 1); extra > 0; --extra) {
      const std::size_t from = random_.between(first, last);
      add_link(from, random_.between(first, last));
    }
    add_output(last);
    if (random_.chance(0.3)) add_output(random_.between(first, last));
  }

  // Gives its root, which has no port yet. Some are wide enough to want more buffers than a core can lend.
  std::size_t add_tree(std::uint64_t size, std::uint64_t home) {
    const std::uint64_t largest_subtree = random_.any_scale(1, size);
    std::vector<std::size_t> writers;
    for (std::uint64_t left = size - 1; left > 0;) {
      const std::uint64_t subtree = random_.between(1, std::min(left, largest_subtree));
      left -= subtree;
      writers.push_back(add_tree(subtree, home));
    }
    add_node(writers.empty(), home);
    for (const std::size_t writer : writers) add_link(writer, nodes_.size() - 1);
    return nodes_.size() - 1;
  }

  // It has more links than a bell has bits, and gives its machine a scheduler however many cores that has.
  void add_hub() {
    const std::size_t first = nodes_.size();
    for (int i = 0; i < 3; ++i) add_node(i < 2, 0);
    for (std::size_t link = 0; link < 66; ++link) add_link(first + link % 2, first + 2);
    add_output(first + 2);
  }

  Random& random_;
  std::uint32_t machines_;
  std::uint64_t most_frame_bytes_;
  std::string text_ = "name = 'hunt'\n";
  std::vector<Node> nodes_;
  int outputs_ = 0;
};

}  // namespace

std::string draw_small_graph(Random& random, std::uint32_t machines, std::uint64_t most_frame_bytes) {
  return GraphWriter(random, machines, most_frame_bytes).text();
}

std::string draw_wide_graph(Random& random, std::uint32_t machines) {
  GraphWriter writer(random, machines, 32);
  writer.widen();
  return writer.text();
}

std::string draw_crowded_graph(Random& random, std::uint32_t machines, std::uint64_t most_frame_bytes) {
  GraphWriter writer(random, machines, most_frame_bytes);
  writer.add_crowd();
  return writer.text();
}

}  // namespace tidelock::sim

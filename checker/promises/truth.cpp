// The stages of INTERFACE.md on any input, and stage.cpp's `echo`, for frames of one size. truth.py owns all the
// memory.
#include <cstdint>

using Word = uint32_t;
enum Stage : Word { kInput, kNoise, kMix, kEcho };
struct Node {
  Word stage, seed, pages;
  Word* memory;
};  // Its state; or for an input, these rounds' frames.
struct Link {
  int32_t from, to, delay, slots;
  Word* frames;
};  // A ring that starts as zeros. An output goes to -1.

static Word hash(Word x) {
  x = (x ^ x >> 16) * 0x7FEB352Du;
  x = (x ^ x >> 15) * 0x846CA68Bu;
  return x ^ x >> 16;
}

extern "C" void compute(const Node* nodes, int node_count, const Link* links, int link_count, int words, int first,
                        int end) {
  for (int r = first; r < end; ++r) {
    for (int n = 0; n < node_count; ++n) {
      const Node& node = nodes[n];
      for (Word i = 0; r == 0 && node.stage == kMix && i < node.pages * 1024; ++i) node.memory[i] = hash(node.seed + i);
      Word* s = node.memory + (node.stage == kInput ? (r - first) * words : r % node.pages * 1024);
      const Word key = hash(hash(hash(node.seed + 1)) + r);
      for (const Link* in = links; in < links + link_count; ++in)
        for (int j = 0; in->to == n && j < words; ++j) {
          const Word v = in->frames[r % in->slots * words + j];
          s[j] = node.stage == kEcho ? v : (s[j] << 5 | s[j] >> 27) * 0x9E3779B1u + v;
        }
      Word port = 0;
      for (const Link* out = links; out < links + link_count; port += out++->from == n)
        for (int j = 0; out->from == n && j < words; ++j)
          out->frames[(r + out->delay) % out->slots * words + j] =
              node.stage == kNoise ? hash(key + j * 0x9E3779B9u) : s[j] + (node.stage == kMix ? port : 0);
    }
  }
}

// The right bytes for a graph of noise, input and mix stages, written from their definition and from nothing in src/.
// oracle.py describes the graph on standard input. Each round, every output's frame goes to standard output.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { PAGE = 1024 };
enum Stage { NOISE, INPUT, MIX };

// A link or an output. It keeps the last delay + 1 frames, which start as zeros.
typedef struct {
  long from, to, delay, words;  // An output goes to -1.
  uint32_t* frames;
} Wire;

typedef struct {
  long stage, seed, pages, work;
  uint32_t* state;
  FILE* offsets;  // For an input: where in the pool each round's frame starts.
  Wire **inputs, **ports;
} Node;

static uint32_t hash(uint32_t x) {
  x = (x ^ (x >> 16)) * 0x7FEB352Du;
  x = (x ^ (x >> 15)) * 0x846CA68Bu;
  return x ^ (x >> 16);
}

static uint32_t stir(uint32_t s, uint32_t v) { return (s << 5 | s >> 27) * 0x9E3779B1u + v; }

static long number(void) {
  long value;
  if (scanf("%ld", &value) != 1) abort();
  return value;
}

static FILE* open_named(void) {
  char name[256];
  FILE* file = scanf("%255s", name) == 1 ? fopen(name, "rb") : NULL;
  if (!file) abort();
  return file;
}

static uint32_t* written(const Wire* wire, uint64_t r) { return wire->frames + r % (wire->delay + 1) * wire->words; }
// The frame of round r - delay is in the slot that round r + 1 will overwrite.
static const uint32_t* arriving(const Wire* wire, uint64_t r) { return written(wire, r + 1); }
static uint32_t up_to_a_page(long words) { return words < PAGE ? words : PAGE; }

static void noise(const Node* node, uint64_t r) {
  const uint32_t key = hash(hash(hash(node->seed + 1) + (r >> 32)) + r);
  for (Wire** port = node->ports; *port; ++port) {
    uint32_t* frame = written(*port, r);
    for (uint32_t j = 0, words = (*port)->words; j < words; ++j) frame[j] = hash(key + j * 0x9E3779B9u);
  }
}

// Beyond the rounds that were fed it gives arbitrary bytes, which no right output can depend on.
static void input(const Node* node, uint64_t r, const char* pool) {
  uint32_t offset;
  if (fread(&offset, sizeof offset, 1, node->offsets) != 1) offset = 0;
  for (Wire** port = node->ports; *port; ++port) memcpy(written(*port, r), pool + offset, (*port)->words * 4);
}

static void mix(const Node* node, uint64_t r) {
  uint32_t* s = node->state + r % node->pages * PAGE;
  for (Wire** link = node->inputs; *link; ++link) {
    for (long base = 0; base < (*link)->words; base += PAGE) {
      const uint32_t* in = arriving(*link, r) + base;
      for (uint32_t j = 0, n = up_to_a_page((*link)->words - base); j < n; ++j) s[j] = stir(s[j], in[j]);
    }
  }
  for (long pass = 0; pass < node->work; ++pass)
    for (uint32_t j = 0; j < PAGE; ++j) s[j] = stir(s[j], j);
  for (uint32_t p = 0; node->ports[p]; ++p) {
    for (long base = 0; base < node->ports[p]->words; base += PAGE) {
      uint32_t* out = written(node->ports[p], r) + base;
      for (uint32_t j = 0, n = up_to_a_page(node->ports[p]->words - base); j < n; ++j) out[j] = s[j] + p + base / PAGE;
    }
  }
}

static Node read_node(long id, Wire* wires, long wire_count) {
  Node node = {0};
  node.stage = number(), node.seed = number(), node.pages = number(), node.work = number();
  if (node.stage == INPUT) node.offsets = open_named();
  node.state = malloc(node.pages * PAGE * 4);
  for (long i = 0; i < node.pages * PAGE; ++i) node.state[i] = hash(node.seed + i);
  Wire** next_input = node.inputs = calloc(wire_count + 1, sizeof(Wire*));
  Wire** next_port = node.ports = calloc(wire_count + 1, sizeof(Wire*));
  for (Wire* wire = wires; wire < wires + wire_count; ++wire) {
    if (wire->to == id) *next_input++ = wire;
    if (wire->from == id) *next_port++ = wire;
  }
  return node;
}

int main(void) {
  const long rounds = number(), wire_count = number(), node_count = number(), pool_bytes = number();
  char* pool = malloc(pool_bytes);
  if (fread(pool, pool_bytes, 1, open_named()) != 1) abort();
  Wire* wires = calloc(wire_count, sizeof(Wire));
  for (Wire* wire = wires; wire < wires + wire_count; ++wire) {
    wire->from = number(), wire->to = number(), wire->delay = number(), wire->words = number();
    wire->frames = calloc((wire->delay + 1) * wire->words, 4);
  }
  Node* nodes = calloc(node_count, sizeof(Node));
  for (long id = 0; id < node_count; ++id) nodes[id] = read_node(id, wires, wire_count);

  setvbuf(stdout, malloc(1 << 16), _IOFBF, 1 << 16);
  for (long r = 0; r < rounds; ++r) {
    for (const Node* node = nodes; node < nodes + node_count; ++node) {
      if (node->stage == NOISE) noise(node, r);
      if (node->stage == INPUT) input(node, r, pool);
      if (node->stage == MIX) mix(node, r);
    }
    for (const Wire* wire = wires; wire < wires + wire_count; ++wire)
      if (wire->to < 0) fwrite(written(wire, r), 4, wire->words, stdout);
  }
}

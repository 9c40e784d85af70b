#include <gtest/gtest.h>

#include <bit>

#include "core/checksum.hpp"
#include "graph/graph_file.hpp"
#include "graph/reference_run.hpp"
#include "reference/kernels.hpp"

namespace tidelock::reference {
namespace {

// The definition, word by word.
std::vector<std::vector<Word>> plain_mix(const Page& start, const Step& step, Word work) {
  Page page = start;
  const auto stir = [&](std::size_t j, Word value) {
    page.words[j % 1024] = std::rotl(page.words[j % 1024], 5) * 0x9E3779B1 + value;
  };
  for (const InputFrame& input : step.inputs) {
    for (std::size_t j = 0; j < input.size / 4; ++j) stir(j, input.as<Word>()[j]);
  }
  for (Word j = 0; j < work * 1024; ++j) stir(j, j % 1024);
  std::vector<std::vector<Word>> ports(step.ports.size());
  for (Word p = 0; p < ports.size(); ++p) {
    for (Word j = 0; j < step.ports[p].size / 4; ++j) ports[p].push_back(page.words[j % 1024] + p + j / 1024);
  }
  return ports;
}

void expect_plain_mix(const Kernels& kernels, const std::vector<std::size_t>& sizes, Word work) {
  std::vector<FrameRing> memory;
  std::vector<InputFrame> inputs;
  std::vector<PortFrame> ports;
  for (const std::size_t size : sizes) {
    FrameRing& frames = memory.emplace_back(2, size);
    kernels.noise(static_cast<Word>(memory.size()), frames[0].as<std::byte>());
    inputs.push_back({frames[0].data, size});
    ports.push_back(frames[1]);
  }
  Page page{};
  for (Round round = 0; round < 2; ++round) {
    const auto expected = plain_mix(page, {round, inputs, ports}, work);
    kernels.mix(page, {round, inputs, ports}, work);
    for (std::size_t p = 0; p < ports.size(); ++p) {
      EXPECT_TRUE(std::ranges::equal(ports[p].as<Word>(), expected[p])) << kernels.name << ", " << sizes[p] << " bytes";
    }
  }
}

TEST(ReferenceStages, MixFollowsItsDefinitionOnEveryInstructionSet) {
  for (const Kernels& kernels : usable_kernels()) {
    for (const Word work : {0, 3}) {
      expect_plain_mix(kernels, {4096, 12288, 4096}, work);
      expect_plain_mix(kernels, {4, 60, 4100, 10000}, work);
    }
  }
}

TEST(ReferenceStages, NoiseFollowsItsDefinitionOnEveryInstructionSet) {
  for (const Kernels& kernels : usable_kernels()) {
    std::vector<Word> words(1031);
    kernels.noise(77, std::as_writable_bytes(std::span(words)));
    for (Word j = 0; j < words.size(); ++j) ASSERT_EQ(words[j], hash(77 + j * 0x9E3779B9)) << kernels.name;
  }
}

// The digest is from a separate implementation of docs/graph-file.md.
TEST(ReferenceStages, AGraphWithEveryCornerGivesItsKnownBytes) {
  const Graph graph = parse_graph(R"(
    node = [{ name = "a", stage = "noise", params = { seed = 4294967295 } },
            { name = "b", stage = "input" },
            { name = "c", stage = "mix", params = { seed = 5, pages = 3 } },
            { name = "d", stage = "mix", params = { seed = 6, work = 1 } }]
    link = [{ from = "a", to = "c", frame = 12 }, { from = "a", to = "d", frame = 9000, delay = 1 },
            { from = "b", to = "c", delay = 2 }, { from = "c", to = "d" }, { from = "d", to = "c", delay = 7 },
            { from = "d", to = "d", delay = 1, bound = 2 }]
    output = [{ name = "other", from = "c" }, { name = "out", from = "d", frame = 5000 }]
  )",
                                  "corners.toml", built_in_stages());
  ReferenceRun run(graph, built_in_stages(), synthetic_feeds(graph, 9));
  Buffers frames;
  while (run.round() < 100) {
    run.step();
    frames.push_back(Buffer::copy_of(run.output(1)));
  }
  EXPECT_EQ(sha256(Buffer::join(frames).view()), "494b1978bb919ae26a0dccd5efba826c363b76d375cd817a733a9c9ff3396b11");
}

}  // namespace
}  // namespace tidelock::reference

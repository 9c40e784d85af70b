// The engines' loops: a matrix product of small integers, of which only the lower triangle is wanted.
//
// By Gauss's trick a * conj(b) takes three real products, not four. With k = (a.re + a.im) b.re,
//     re = k + a.im (b.im - b.re)        im = k - a.re (b.re + b.im)
// If a sum or a difference does not fit in a Part, the four plain products are made instead. Sums may wrap on the way;
// the result is exact whenever it fits.
//
// Whoever includes this has defined:
//   Part, Parts      the integer that is multiplied, and a vector of them
//   split_samples()  a vector's worth of samples, in any fixed order, as Parts; it notes if Gauss's trick would overflow
//   add_products()   adds to each word the products of its Parts
//   kBias            flips a row's Parts into what add_products() wants
//   kRows            how many second inputs' sums fit in the registers

enum Plane : std::uint8_t { kRe, kIm, kSum, kPlanes };
constexpr std::size_t kWords = kBatchSpectra * sizeof(Part) / 4;

// One batch of a group of inputs.
struct Group {
  std::uint32_t words[kPlanes][kInputMultiple][kWords];
};

inline bool split(std::span<const Series> inputs, const Factors& factors) {
  Words overflows = {};
  auto* group = reinterpret_cast<Group*>(factors.lines) + factors.batches;
  for (std::size_t first = 0; first < inputs.size(); first += kInputMultiple, group += factors.room) {
    for (std::size_t row = 0; row < kInputMultiple; ++row) {
      for (std::size_t word = 0; word < kWords; word += kLanes) {
        const auto [re, im] = split_samples(&inputs[first + row][word * 4 / sizeof(Part)], overflows);
        store(&group->words[kRe][row][word], reinterpret_cast<Words>(re) ^ kBias);
        store(&group->words[kIm][row][word], reinterpret_cast<Words>(im) ^ kBias);
        store(&group->words[kSum][row][word], reinterpret_cast<Words>(re + im) ^ kBias);
      }
    }
  }
  std::uint32_t any = 0;
  for (std::size_t lane = 0; lane < kLanes; ++lane) any |= overflows[lane];
  return any == 0;
}

// Two vectors of first inputs, one to a lane. With Gauss's trick, kIm holds im - re.
struct Panel {
  Words start[kPlanes][2];  // Takes off what the rows' bias adds.
  Words words[kMostBatches][kPlanes][kWords][2];
};

[[gnu::always_inline]] inline void load_columns(const Factors& factors, std::size_t first, std::size_t batch,
                                                Plane plane, std::size_t word, Floats (&columns)[kLanes]) {
#pragma GCC unroll 2
  for (std::size_t lane = 0; lane < kLanes; lane += kInputMultiple) {
    const bool is_there = first + lane < factors.inputs;
    const std::size_t at = (first + lane) / kInputMultiple * factors.room + batch;
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kInputMultiple; ++row) {
      const auto* groups = reinterpret_cast<const Group*>(factors.lines);
      columns[lane + row] =
          is_there ? reinterpret_cast<Floats>(load<Words>(&groups[at].words[plane][row][word]) ^ kBias) : Floats{};
    }
  }
  transpose(columns);
}

inline void pack(const Factors& factors, std::size_t first, std::size_t side, Panel& panel) {
  Words excess[kPlanes] = {};
  const Parts gauss = factors.are_small ? ~Parts{} : Parts{};
  for (std::size_t batch = 0; batch < factors.batches; ++batch) {
    auto& to = panel.words[batch];
    for (std::size_t word = 0; word < kWords; word += kLanes) {
      Floats columns[kLanes];
      load_columns(factors, first, batch, kRe, word, columns);
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kLanes; ++i) to[kRe][word + i][side] = reinterpret_cast<Words>(columns[i]);
      load_columns(factors, first, batch, kIm, word, columns);
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kLanes; ++i) {
        const auto re = reinterpret_cast<Parts>(to[kRe][word + i][side]);
        const auto im = reinterpret_cast<Parts>(columns[i]);
        to[kIm][word + i][side] = reinterpret_cast<Words>(im - (re & gauss));
        to[kSum][word + i][side] = reinterpret_cast<Words>(re + im);
        for (std::size_t plane = 0; kBias != 0 && plane < kPlanes; ++plane)
          excess[plane] = add_products(excess[plane], Words{} + kBias, to[plane][word + i][side]);
      }
    }
  }
  for (std::size_t plane = 0; plane < kPlanes; ++plane) panel.start[plane][side] = -excess[plane];
}

struct Term {
  Plane row;
  Plane column;
};
constexpr Term kGaussTerms[] = {{kRe, kSum}, {kIm, kIm}, {kSum, kRe}};
constexpr Term kPlainTerms[] = {{kRe, kIm}, {kIm, kIm}, {kRe, kRe}, {kIm, kRe}};

template <std::size_t kSides>
[[gnu::always_inline]] inline void sum_term(const Panel& panel, const Group* groups, std::size_t first_row,
                                            std::size_t batches, Term term, Words (&result)[kRows][kSides]) {
  Words sums[kRows * kSides];
#pragma GCC unroll 16
  for (std::size_t i = 0; i < kRows * kSides; ++i) sums[i] = panel.start[term.column][i % kSides];
  for (std::size_t batch = 0; batch < batches; ++batch) {
    const auto* rows = &groups[batch].words[term.row][first_row];
    const auto* columns = panel.words[batch][term.column];
    for (std::size_t first = 0; first < kWords; first += 4) {
#pragma GCC unroll 64
      for (std::size_t n = 0; n < 4 * kRows * kSides; ++n) {
        const std::size_t word = first + n / (kRows * kSides);
        const std::size_t i = n % (kRows * kSides);
        sums[i] = add_products(sums[i], Words{} + rows[i / kSides][word], columns[word][i % kSides]);
      }
    }
  }
#pragma GCC unroll 16
  for (std::size_t i = 0; i < kRows * kSides; ++i) result[i / kSides][i % kSides] = sums[i];
}

// The panel's first inputs, from `first` on, against kRows second inputs.
template <std::size_t kSides>
[[gnu::noinline]] void multiply_rows(const Factors& factors, const Panel& panel, std::size_t first, std::size_t second,
                                     Tile* triangle) {
  Tile* tiles[kSides];
  for (std::size_t side = 0; side < kSides; ++side) {
    tiles[side] = triangle + tile_index(factors.inputs, (first + side * kLanes) / kTileInputs, second);
    for (std::size_t row = 0; row < kRows; ++row) {
      __builtin_prefetch(tiles[side][row].re, 1);
      __builtin_prefetch(tiles[side][row].im, 1);
    }
  }
  const Group* groups = reinterpret_cast<const Group*>(factors.lines) + second / kInputMultiple * factors.room;
  const Term* terms = factors.are_small ? kGaussTerms : kPlainTerms;
  const std::size_t last = factors.are_small ? 2 : 3;
  Words sums[4][kRows][kSides];
#pragma GCC unroll 1
  for (std::size_t term = 0; term <= last; ++term)
    sum_term(panel, groups, second % kInputMultiple, factors.batches, terms[term], sums[term]);
  for (std::size_t side = 0; side < kSides; ++side) {
    for (std::size_t row = 0; row < kRows; ++row) {
      std::int32_t* re = &tiles[side][row].re[side * kLanes % kTileInputs];
      std::int32_t* im = &tiles[side][row].im[side * kLanes % kTileInputs];
      store(re, load<Words>(re) + sums[2][row][side] + sums[1][row][side]);
      store(im, load<Words>(im) + sums[last][row][side] - sums[0][row][side]);
    }
  }
}

inline void cross_multiply(const Factors& factors, Tile* tiles) {
  Panel panel;
  for (std::size_t first = 0; first < factors.inputs; first += 2 * std::size_t{kLanes}) {
    pack(factors, first, 0, panel);
    if (first + kLanes < factors.inputs) pack(factors, first + kLanes, 1, panel);
    for (std::size_t second = first; second < factors.inputs; second += kRows) {
      // The second side may be in the next strip, or be past the last input.
      const bool has_both = second >= (first + kLanes) / kTileInputs * kTileInputs && first + kLanes < factors.inputs;
      (has_both ? multiply_rows<2> : multiply_rows<1>)(factors, panel, first, second, tiles);
    }
  }
}

// A few inputs would leave most lanes of a panel empty. So here the lanes are spectra, and are added up at the end.
inline void multiply_few(std::span<const Series> inputs, Tile* tiles) {
  constexpr std::size_t kVectors = kWords / kLanes;
  constexpr std::size_t kPairs = kLanes / 2;
  struct Column {
    Words re[kVectors], im[kVectors], minus_im[kVectors];
    Words start[2];  // Takes off what a row's bias adds.
  };
  Column columns[kFewInputs];
  Words sums[2 * baseline_count(kFewInputs) + kLanes];
  Words* sum = sums;
  for (std::size_t second = 0; second < inputs.size(); ++second) {
    Column& own = columns[second];
    Words row[2][kVectors];
    Words excess[2] = {};
    Words unused = {};
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kVectors; ++i) {
      const auto [re, im] = split_samples(&inputs[second][i * sizeof(Parts) / sizeof(Part)], unused);
      own.re[i] = reinterpret_cast<Words>(re);
      own.im[i] = reinterpret_cast<Words>(im);
      own.minus_im[i] = reinterpret_cast<Words>(-im);
      row[0][i] = own.re[i] ^ kBias;
      row[1][i] = own.im[i] ^ kBias;
      if constexpr (kBias == 0) continue;
      const Words bias = Words{} + kBias;
      excess[0] = add_products(add_products(excess[0], bias, own.re[i]), bias, own.im[i]);
      excess[1] = add_products(add_products(excess[1], bias, own.re[i]), bias, own.minus_im[i]);
    }
    own.start[0] = -excess[0];
    own.start[1] = -excess[1];
    for (const Column& column : std::span(columns, second + 1)) {
      Words re = column.start[0];
      Words im = column.start[1];
#pragma GCC unroll 8
      for (std::size_t i = 0; i < kVectors; ++i) {
        re = add_products(add_products(re, row[0][i], column.re[i]), row[1][i], column.im[i]);
        im = add_products(add_products(im, row[1][i], column.re[i]), row[0][i], column.minus_im[i]);
      }
      *sum++ = re;
      *sum++ = im;
    }
  }

  const std::size_t baselines = baseline_count(inputs.size());
  for (std::size_t i = 0; i < kLanes; ++i) sum[i] = Words{};
  std::int32_t totals[baseline_count(kFewInputs) + kPairs][2];
  for (std::size_t first = 0; first < baselines; first += kPairs) {
    Floats rows[kLanes];
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kLanes; ++i) rows[i] = reinterpret_cast<Floats>(sums[2 * first + i]);
    transpose(rows);
    Words total = {};
#pragma GCC unroll 16
    for (const Floats row : rows) total += reinterpret_cast<Words>(row);
    store(&totals[first], total);
  }
  // Both halves of the square, as cross_multiply() leaves them, since audits compare checkpoints.
  for (std::size_t second = 0, baseline = 0; second < inputs.size(); ++second) {
    for (std::size_t first = 0; first < second; ++first, ++baseline) {
      tiles[first].re[second] = tiles[second].re[first] += totals[baseline][0];
      tiles[first].im[second] = -(tiles[second].im[first] += totals[baseline][1]);
    }
    tiles[second].re[second] += totals[baseline++][0];
  }
}

// Reads where the antennas stand, from our own files and those of CASA, pyuvdata and pyuvsim. docs/correlator.md has
// the forms, and journal/observatory/layouts-say-their-frame.md the reasons.
#pragma once

#include "radio/correlator/layout.hpp"
#include "radio/correlator/layout_frames.hpp"
#include "radio/correlator/table.hpp"

namespace tidelock::radio {

struct LayoutFile {
  Layout antennas;
  std::optional<Site> site;           // That their places are counted from, if it was given or follows from the file.
  std::string telescope = {};         // If the file names it.
  std::vector<double> dishes_m = {};  // By antenna, if the file has them.
  std::vector<std::string> other_titles = {};  // Of the columns that only --source could use.
};

// `site` and `frame` are what the user has said. A frame that is in doubt is refused, with BadInput.
LayoutFile parse_layout(const std::string& text, const std::string& path, std::optional<Site> site = {},
                        std::optional<LayoutFrame> frame = {}, Notes notes = Notes::doubted);

}  // namespace tidelock::radio

// What the comments of a schedule say about its times. See remarks.hpp.
#pragma once

#include "radio/correlator/table.hpp"

namespace tidelock::radio {

// Throws BadInput, with the file and the line, if a comment gives another scale than UTC and one of those times names
// no zone itself, or another unit than seconds and one is an offset.
void check_time_remarks(std::span<const Remark> remarks, const std::string& path, std::span<const std::string> times);

}  // namespace tidelock::radio

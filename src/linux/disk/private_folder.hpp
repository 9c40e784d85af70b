// A cluster's or an agent's folder says what to run, and holds all that was observed. So it is its user's alone.
#pragma once

#include <filesystem>

namespace tidelock {

// Makes the folder if need be, and closes it to other users. Throws BadInput if one of them may have had a hand in it,
// and Failure if it cannot be made.
void make_private(const std::filesystem::path& folder);

// Like /tmp, or a group's, where others can leave a file.
bool is_for_all_users(const std::filesystem::path& folder);

// Both exist, and belong to the same user. Links are not followed.
bool have_one_owner(const std::filesystem::path& one, const std::filesystem::path& other);

// For those who only use it. Throws BadInput if it is another user's, unless this is root.
void check_may_use(const std::filesystem::path& folder);

}  // namespace tidelock

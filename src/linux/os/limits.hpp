// What the system lets this process have. Asking first turns a puzzling crash later into one clear line now.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tidelock {

// Raises the limit on open files as far as is allowed, for this process and its children, and returns it.
std::size_t descriptor_limit();
// What could be used without swapping, within the limits of this process's control groups. `root` is for tests.
std::uint64_t available_memory(const std::filesystem::path& root = "/");
// Whether over half of what was available at the first call still is. It is cheap, and for one thread only.
bool has_spare_memory();

// Both throw Failure.
void require_descriptors(std::size_t count);
void require_memory(std::uint64_t bytes);

// Call it before the first thread starts. After that, an open() or accept() that finds the table of descriptors full
// waits for every core of the host (an RCU grace period), and that is long if a hypervisor has taken one away.
void grow_descriptor_table();

// Makes malloc reuse large buffers. By default it hands them back to the kernel, and pays a fault a page next time.
void keep_freed_memory();

}  // namespace tidelock

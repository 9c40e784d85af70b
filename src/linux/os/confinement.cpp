#include "linux/os/confinement.hpp"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <cstddef>
#include <cstring>
#include <functional>
#include <vector>

#include "linux/os/fd.hpp"

namespace tidelock {
namespace {

#if defined(__x86_64__)
constexpr std::uint32_t kProcessor = AUDIT_ARCH_X86_64;
#elif defined(__aarch64__)
constexpr std::uint32_t kProcessor = AUDIT_ARCH_AARCH64;
#else
constexpr std::uint32_t kProcessor = 0;
#endif

// A link that leads out of these is of no use, since Landlock goes by where a file really is.
bool read_only_in(const std::filesystem::path& folder) {
  const landlock_ruleset_attr all{.handled_access_fs = (LANDLOCK_ACCESS_FS_MAKE_SYM << 1) - 1};
  const Fd rules(static_cast<int>(syscall(SYS_landlock_create_ruleset, &all, sizeof all, 0)));
  const auto allow = [&](const char* path) {
    const Fd place(open(path, O_PATH | O_CLOEXEC));
    std::error_code ignored;
    const std::uint64_t listing = std::filesystem::is_directory(path, ignored) ? LANDLOCK_ACCESS_FS_READ_DIR : 0;
    const landlock_path_beneath_attr rule{LANDLOCK_ACCESS_FS_READ_FILE | listing, place.get()};
    return syscall(SYS_landlock_add_rule, rules.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0) == 0;
  };
  for (const char* path : {"/etc/ld.so.cache", "/lib", "/lib64", "/usr/lib", "/usr/lib64", "/usr/local/lib"})
    allow(path);
  return allow(folder.c_str()) && syscall(SYS_landlock_restrict_self, rules.get(), 0) == 0;
}

// Any other call fails as if the kernel lacked it, so that the C library falls back on one of these.
bool allow_few_calls() {
  std::vector<sock_filter> code;
  const auto load = [&](std::size_t offset) {
    code.push_back({BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(offset)});
  };
  const auto unless_skip = [&](std::uint32_t value, std::uint8_t steps) {
    code.push_back({BPF_JMP | BPF_JEQ | BPF_K, 0, steps, value});
  };
  const auto answer = [&](std::uint32_t action) { code.push_back({BPF_RET | BPF_K, 0, 0, action}); };
  const auto answer_if = [&](std::uint32_t action, std::uint32_t call, std::size_t argument, std::uint32_t mask,
                             std::uint32_t value) {
    load(offsetof(seccomp_data, nr));
    unless_skip(call, 4);
    load(offsetof(seccomp_data, args) + argument * sizeof(std::uint64_t));
    code.push_back({BPF_ALU | BPF_AND | BPF_K, 0, 0, mask});
    unless_skip(value, 1);
    answer(action);
  };
  const auto allow_if = std::bind_front(answer_if, SECCOMP_RET_ALLOW);
  load(offsetof(seccomp_data, arch));
  code.push_back({BPF_JMP | BPF_JEQ | BPF_K, 1, 0, kProcessor});
  answer(SECCOMP_RET_KILL_PROCESS);
  // What has been printed to a file must stay there.
  for (const int output : {STDOUT_FILENO, STDERR_FILENO})
    answer_if(SECCOMP_RET_ERRNO | ESPIPE, SYS_lseek, 0, ~0U, output);
  load(offsetof(seccomp_data, nr));
  for (const std::uint32_t call : {SYS_futex,
                                   SYS_pread64,
                                   SYS_preadv2,
                                   SYS_close,
                                   SYS_lseek,
                                   SYS_getdents64,
                                   SYS_uname,
                                   SYS_fstat,
                                   SYS_newfstatat,
                                   SYS_mprotect,
                                   SYS_munmap,
                                   SYS_mremap,
                                   SYS_brk,
                                   SYS_memfd_create,
                                   SYS_write,
                                   SYS_writev,
                                   SYS_getcwd,
                                   SYS_getpid,
                                   SYS_gettid,
                                   SYS_getrandom,
                                   SYS_clock_gettime,
                                   SYS_clock_nanosleep,
                                   SYS_sched_yield,
                                   SYS_sched_getaffinity,
                                   SYS_set_robust_list,
                                   SYS_rseq,
                                   SYS_rt_sigaction,
                                   SYS_rt_sigprocmask,
                                   SYS_rt_sigreturn,
                                   SYS_rt_sigtimedwait,
                                   SYS_restart_syscall,
                                   SYS_exit,
                                   SYS_exit_group,
                                   SYS_read,
                                   SYS_mmap}) {
    unless_skip(call, 1);
    answer(SECCOMP_RET_ALLOW);
  }
  allow_if(SYS_openat, 2, O_ACCMODE | O_CREAT | O_TRUNC, O_RDONLY);
  for (const int command : {F_GETFD, F_SETFD, F_GETFL}) allow_if(SYS_fcntl, 1, ~0U, command);
  allow_if(SYS_clone, 0, CLONE_THREAD, CLONE_THREAD);
  allow_if(SYS_tgkill, 0, ~0U, getpid());
  allow_if(SYS_madvise, 2, ~0U, MADV_DONTNEED);
  answer(SECCOMP_RET_ERRNO | ENOSYS);
  const sock_fprog program{static_cast<std::uint16_t>(code.size()), code.data()};
  return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

// The environment and the descriptors that a shell hands down may be secrets too.
bool drop_what_was_inherited() {
  for (char** entry = environ; *entry != nullptr; ++entry) explicit_bzero(*entry, std::strlen(*entry));
  return dup2(open("/dev/null", O_RDONLY), STDIN_FILENO) >= 0 && close_range(STDERR_FILENO + 1, ~0U, 0) == 0;
}

}  // namespace

bool confine_to(const std::filesystem::path& folder) {
  return kProcessor != 0 && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && drop_what_was_inherited() &&
         read_only_in(folder) && allow_few_calls();
}

}  // namespace tidelock

// Preloaded into the commands of a test. It shifts the clock, lists file operations, and makes some fail.
//
// CLOCK_OFFSET  Seconds to add to the wall clock.
// FAULT_TRACE   A file that gets one line, "CALL PATH", for each operation.
// FAULT_FILTER  Only the operations whose line contains this text are counted.
// FAULT_FIRST, FAULT_COUNT  The counted operations that fail.
// FAULT_ERRNO   Their error. 0 kills the process instead.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long get_number(const char *name) {
    const char *text = getenv(name);
    return text ? atol(text) : 0;
}

int clock_gettime(clockid_t id, struct timespec *time) {
    static typeof(&clock_gettime) next;
    if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    int status = next(id, time);
    if (id == CLOCK_REALTIME) time->tv_sec += get_number("CLOCK_OFFSET");
    return status;
}

static int inject_fault(const char *call, const char *path) {
    static long operation_count;
    const char *filter = getenv("FAULT_FILTER"), *trace = getenv("FAULT_TRACE");
    char line[4200];
    if (!filter || !path || !(strstr(path, "stores") || strstr(path, "/data"))) return 0;
    int length = snprintf(line, sizeof line, "%s %s\n", call, path);
    if (!strstr(line, filter)) return 0;
    if (trace) {
        int file = syscall(SYS_openat, AT_FDCWD, trace, O_WRONLY | O_CREAT | O_APPEND, 0600);
        syscall(SYS_write, file, line, length);
        close(file);
    }
    long index = __atomic_fetch_add(&operation_count, 1, __ATOMIC_SEQ_CST) - get_number("FAULT_FIRST");
    if (index < 0 || index >= get_number("FAULT_COUNT")) return 0;
    if (!get_number("FAULT_ERRNO")) raise(SIGKILL);
    errno = get_number("FAULT_ERRNO");
    return 1;
}

static int inject_descriptor_fault(const char *call, int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return getenv("FAULT_FILTER") && readlink(link, path, sizeof path - 1) > 0 && inject_fault(call, path);
}

#define INTERCEPT(type, name, inject, target, parameters, ...)   \
    type name parameters {                                       \
        static typeof(&name) next;                               \
        if (!next) next = dlsym(RTLD_NEXT, #name);               \
        return inject(#name, target) ? -1 : next(__VA_ARGS__);   \
    }

INTERCEPT(ssize_t, read, inject_descriptor_fault, file, (int file, void *bytes, size_t length), file, bytes, length)
INTERCEPT(ssize_t, pread64, inject_descriptor_fault, file,
          (int file, void *bytes, size_t length, off64_t offset), file, bytes, length, offset)
INTERCEPT(ssize_t, pwrite64, inject_descriptor_fault, file,
          (int file, const void *bytes, size_t length, off64_t offset), file, bytes, length, offset)
INTERCEPT(int, fsync, inject_descriptor_fault, file, (int file), file)
INTERCEPT(int, fdatasync, inject_descriptor_fault, file, (int file), file)
INTERCEPT(int, rename, inject_fault, target, (const char *source, const char *target), source, target)
INTERCEPT(int, unlink, inject_fault, path, (const char *path), path)
INTERCEPT(int, mkdir, inject_fault, path, (const char *path, mode_t mode), path, mode)
INTERCEPT(int, statx, inject_fault, path,
          (int directory, const char *path, int flags, unsigned mask, struct statx *result),
          directory, path, flags, mask, result)

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = flags & O_CREAT ? va_arg(arguments, int) : 0;
    va_end(arguments);
    return inject_fault("open", path) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

DIR *opendir(const char *path) {
    DIR *(*next)(const char *) = dlsym(RTLD_NEXT, "opendir");
    return inject_fault("opendir", path) ? NULL : next(path);
}

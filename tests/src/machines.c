// Loaded into every process of a cluster, this gives each a disk and a clock of its own, which a
// test sets through a shared file. See machines.rs.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <time.h>
#include <unistd.h>

enum { SOUND, LOW, FULL, SYNC_FAILS };

static struct machine { int64_t disk, clock_seconds, free_mebibytes; } untouched;
static volatile struct machine *machine = &untouched;

__attribute__((constructor)) static void attach(int count, char **arguments) {
    for (int at = 1; at + 1 < count; at++) {
        if (strcmp(arguments[at], "--name") != 0) continue;
        char path[4096];
        snprintf(path, sizeof path, "%s/%s", getenv("SNAPDEX_MACHINES"), arguments[at + 1]);
        int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
        if (file < 0 || ftruncate(file, sizeof untouched) != 0) abort();
        machine = mmap(NULL, sizeof untouched, PROT_READ, MAP_SHARED, file, 0);
        close(file);
    }
}

// Sets `real` to the function that this one stands in for.
#define FIND(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

static int is_refused(int file) {
    struct stat found;
    if (machine->disk != FULL || file <= STDERR_FILENO) return 0;
    return fstat(file, &found) == 0 && S_ISREG(found.st_mode) && (errno = ENOSPC);
}

ssize_t write(int file, const void *bytes, size_t count) {
    FIND(write);
    return is_refused(file) ? -1 : real(file, bytes, count);
}

ssize_t pwrite(int file, const void *bytes, size_t count, off_t offset) {
    FIND(pwrite);
    return is_refused(file) ? -1 : real(file, bytes, count, offset);
}

int fsync(int file) {
    FIND(fsync);
    return machine->disk == SYNC_FAILS ? (errno = EIO, -1) : real(file);
}

int fdatasync(int file) {
    FIND(fdatasync);
    return machine->disk == SYNC_FAILS ? (errno = EIO, -1) : real(file);
}

// A file system of 1,000 MiB, whose reserve is therefore 50.
int statvfs(const char *path, struct statvfs *figures) {
    FIND(statvfs);
    int outcome = real(path, figures);
    figures->f_frsize = 1 << 20;
    figures->f_blocks = 1000;
    figures->f_bavail = machine->disk == FULL ? 0 : machine->disk == LOW ? 40 : 900;
    if (machine->free_mebibytes) figures->f_bavail = machine->free_mebibytes;
    return outcome;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    FIND(clock_gettime);
    int outcome = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += machine->clock_seconds;
    return outcome;
}

// Loaded into every process of a cluster, this gives each a disk, a clock and routes of its own,
// which a test sets through a shared file. See fault_shim.rs.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { SOUND, LOW, FULL, SYNC_FAILS, SLOW, STALLED, SEGMENTS_STALLED };

static struct machine {
    int64_t disk, clock_seconds, free_mebibytes, watched;
    uint16_t detours[1 << 16];
    uint64_t faulty_inode, faulty_errno;
} untouched;
static int diary = -1;
static volatile struct machine *machine = &untouched;

__attribute__((constructor)) static void attach(int count, char **arguments) {
    // A store that turns into PostgreSQL loses its arguments, and may become another user.
    for (int at = 1; at + 1 < count; at++)
        if (strcmp(arguments[at], "--name") == 0) setenv("SNAPDEX_MACHINE", arguments[at + 1], 0);
    if (!getenv("SNAPDEX_MACHINE")) return;
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("SNAPDEX_MACHINES"), getenv("SNAPDEX_MACHINE"));
    int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (file < 0 || ftruncate(file, sizeof untouched) != 0) abort();
    machine = mmap(NULL, sizeof untouched, PROT_READ, MAP_SHARED, file, 0);
    strcat(path, ".diary");
    diary = open(path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    fchmod(file, 0666);
    fchmod(diary, 0666);
    close(file);
}

// Sets `real` to the function that this one stands in for.
#define FIND(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

static int is_refused(int file) {
    struct stat found;
    if (machine->disk != FULL || file <= STDERR_FILENO) return 0;
    return fstat(file, &found) == 0 && S_ISREG(found.st_mode) && (errno = ENOSPC);
}

// An entry of the diary. For a write, the bytes that it is about to replace follow. For a sync,
// `offset` is how long the diary was when the sync began.
struct entry { uint64_t is_sync, inode, born_ns, file_bytes, offset, replaced_bytes; };

static int describe(int file, struct entry *entry) {
    struct statx found;
    if (!machine->watched || file <= STDERR_FILENO) return 0;
    if (statx(file, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &found) != 0) return 0;
    entry->inode = found.stx_ino;
    entry->born_ns = found.stx_btime.tv_sec * 1000000000ull + found.stx_btime.tv_nsec;
    entry->file_bytes = found.stx_size;
    return S_ISREG(found.stx_mode);
}

static void enter(struct entry *entry, void *replaced) {
    struct iovec parts[] = {{entry, sizeof *entry}, {replaced, entry->replaced_bytes}};
    if (writev(diary, parts, 2) < 0) abort();
}

// Notes how to undo a write at `offset`, or at the file's own position if that is negative.
static void note_write(int file, size_t count, off_t offset) {
    struct entry entry = {0};
    if (!describe(file, &entry)) return;
    int flags = fcntl(file, F_GETFL);
    if (flags & O_DSYNC) return;
    if (offset < 0) offset = lseek(file, 0, SEEK_CUR);
    entry.offset = flags & O_APPEND ? entry.file_bytes : (uint64_t)offset;
    char path[64], *replaced = NULL;
    if (entry.offset < entry.file_bytes) {
        snprintf(path, sizeof path, "/proc/self/fd/%d", file);
        int readable = open(path, O_RDONLY | O_CLOEXEC);
        ssize_t found = pread(readable, replaced = malloc(count), count, entry.offset);
        entry.replaced_bytes = found < 0 ? 0 : found;
        close(readable);
    }
    enter(&entry, replaced);
    free(replaced);
}

static int is_segment(int file) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".segment") != NULL;
}

static int sync_by(int (*real)(int), int file) {
    struct entry entry = {.is_sync = 1};
    struct stat before;
    if (machine->disk == SYNC_FAILS) return errno = EIO, -1;
    if (machine->disk == SLOW) usleep(400000);
    while (machine->disk == STALLED) usleep(10000);
    while (machine->disk == SEGMENTS_STALLED && is_segment(file)) usleep(10000);
    int watched = describe(file, &entry) && fstat(diary, &before) == 0;
    int outcome = real(file);
    if (watched && outcome == 0) entry.offset = before.st_size, enter(&entry, NULL);
    return outcome;
}

ssize_t write(int file, const void *bytes, size_t count) {
    FIND(write);
    note_write(file, count, -1);
    return is_refused(file) ? -1 : real(file, bytes, count);
}

ssize_t pwrite(int file, const void *bytes, size_t count, off_t offset) {
    FIND(pwrite);
    note_write(file, count, offset);
    return is_refused(file) ? -1 : real(file, bytes, count, offset);
}

static int is_faulty(int file) {
    struct stat found;
    if (!machine->faulty_errno || fstat(file, &found) != 0 || !S_ISREG(found.st_mode)) return 0;
    return found.st_ino == machine->faulty_inode && (errno = machine->faulty_errno);
}

ssize_t read(int file, void *bytes, size_t count) {
    FIND(read);
    return is_faulty(file) ? -1 : real(file, bytes, count);
}

ssize_t pread(int file, void *bytes, size_t count, off_t offset) {
    FIND(pread);
    return is_faulty(file) ? -1 : real(file, bytes, count, offset);
}

int fsync(int file) {
    FIND(fsync);
    return sync_by(real, file);
}

int fdatasync(int file) {
    FIND(fdatasync);
    return sync_by(real, file);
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

int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t length) {
    FIND(connect);
    if (address.__sockaddr__->sa_family != AF_INET) return real(socket, address, length);
    struct sockaddr_in target = *address.__sockaddr_in__;
    uint16_t detour = machine->detours[ntohs(target.sin_port)];
    if (detour) target.sin_port = htons(detour);
    return real(socket, (struct sockaddr *)&target, sizeof target);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    FIND(clock_gettime);
    int outcome = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += machine->clock_seconds;
    return outcome;
}

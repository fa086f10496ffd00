"""A wall clock of its own for each member. The machine's clock is never changed."""
import os
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

import harness

CONTROL = os.environ.get("CONTROL") == "1"
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static int64_t zero;
static volatile int64_t *ahead = &zero;

__attribute__((constructor)) static void attach(int count, char **words) {
    char path[4096];
    for (int at = 1; at + 1 < count; at++)
        if (!strcmp(words[at], "--name")) setenv("CLOCK_OF", words[at + 1], 0);
    snprintf(path, sizeof path, "%s/%s", getenv("CLOCKS"), getenv("CLOCK_OF") ?: "nobody");
    int file = open(path, O_RDONLY);
    if (file >= 0) ahead = mmap(NULL, 8, PROT_READ, MAP_SHARED, file, 0), close(file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int outcome = real(clock, now);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += *ahead;
    return outcome;
}

int gettimeofday(struct timeval *now, void *zone) {
    struct timespec exact;
    clock_gettime(CLOCK_REALTIME, &exact);
    *now = (struct timeval){exact.tv_sec, exact.tv_nsec / 1000};
    return 0;
}

time_t time(time_t *now) {
    struct timespec exact;
    clock_gettime(CLOCK_REALTIME, &exact);
    return now ? *now = exact.tv_sec : exact.tv_sec;
}
"""


def set_clock(member, seconds_ahead):
    with open(Path(os.environ["CLOCKS"]) / member["name"], "r+b", buffering=0) as file:
        file.write(struct.pack("q", seconds_ahead))


def run_with_clocks(check, *flags, env=None):
    """As `harness.run`. Members that the case starts again keep their clocks."""
    def with_clocks(c):
        try:
            check(c)
        finally:
            shutil.rmtree(os.environ["CLOCKS"])

    if os.environ.get("CASE_IS_ISOLATED"):
        folder = Path(tempfile.mkdtemp(prefix="snapdex-clocks-"))
        subprocess.run(["cc", "-shared", "-fPIC", "-w", "-x", "c", "-o", folder / "clock.so", "-"], input=SHIM, text=True, check=True)
        for name in (f"{kind}-{number}" for kind in ("node", "store", "connector") for number in range(1, 6)):
            (folder / name).write_bytes(bytes(8))
        subprocess.run(["chmod", "-R", "a+rX", folder], check=True)
        os.environ.update(CLOCKS=str(folder), LD_PRELOAD=str(folder / "clock.so"))
    harness.run(with_clocks, *flags, env={"SNAPDEX_MEMORY": "1024", **(env or {})})

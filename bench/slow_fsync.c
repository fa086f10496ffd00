// Preloaded by `bench/pgbench --fsync-ms`. It makes every fsync last DELAY_MICROS longer.

#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    usleep(DELAY_MICROS);
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
    usleep(DELAY_MICROS);
    return syscall(SYS_fdatasync, file);
}

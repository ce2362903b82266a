#!/bin/bash
# machine.sh ROOT CGROUP boots systemd on the directory ROOT, in namespaces that stand in for a machine. It borrows this
# machine's /usr and network, can change none of the kernel's settings, and has a new /run and /dev/shm at each boot.
set -eu
root=$1
if [ $$ != 1 ]; then
	mkdir -p "$2" && echo $$ >"$(mktemp -d "$2/boot.XXXX")/cgroup.procs"
	exec unshare --mount --pid --cgroup --uts --ipc --fork --kill-child bash "$0" "$@"
fi
mount --bind "$root" "$root"
cd "$root"
mkdir -p usr proc sys dev run tmp var/tmp var/lib root old local/bin
chmod 755 . var var/lib local local/bin
for dir in bin sbin lib lib64; do ln -sfn usr/$dir $dir; done
ln -sfn /run var/run
mount --bind -o ro /usr usr
mount --bind local usr/local
for wants in usr/lib/systemd/system/*.wants usr/lib/tmpfiles.d usr/lib/systemd/system-generators; do mount -t tmpfs -o ro none "$wants"; done
mount -t proc proc proc
mount --bind -o ro proc/sys proc/sys
mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup
mount -t tmpfs -o mode=755 run run
mount -t tmpfs -o mode=755 dev dev
mkdir dev/shm dev/pts
mount -t tmpfs shm dev/shm
mount -t devpts -o newinstance,ptmxmode=666 pts dev/pts
cp -a /dev/{null,zero,full,random,urandom,tty} dev
ln -s pts/ptmx dev/ptmx
pivot_root . old
umount -l /old
exec env -i container=other setpriv --bounding-set -sys_module,-sys_time,-sys_boot,-sys_rawio,-syslog /lib/systemd/systemd --unit multi-user.target

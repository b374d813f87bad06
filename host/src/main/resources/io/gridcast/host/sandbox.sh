#!/bin/bash
# Usage: sandbox.sh ROOT USER_ID_EXPRESSION LIMITS DIRECTORY SOCKET \
#          CPU_THREADS MEMORY_THREADS IO_THREADS \
#          [READ_ONLY_PATH...] -- COMMAND...
#
# Runs as root and as PID 1 of new PID, mount, IPC and UTS namespaces. It builds a file system on the
# empty directory ROOT that shows each given path under its own name, and runs COMMAND there as an
# unprivileged user. This shell remains PID 1: COMMAND could clear its own parent-death signal, but
# not this shell's, and the kernel kills every process of the namespace when PID 1 exits.
#
# Writing an ID to one of the three THREADS files moves a thread to the replica's control group of
# that controller.
#
# LIMITS is "MEMORY_BYTES THREAD_COUNT DESCRIPTOR_COUNT LINKED_FILE_COUNT LINKED_BYTES", or the absolute
# path of a file with that line.
# The two LINKED limits bound what COMMAND inherits from its --previous-directory; see seal.pl.
#
# With DIRECTORY empty, COMMAND can write no file of the host, and gets a larger /tmp. SOCKET is then
# empty or "-"; see restrict.pl.
set -eu
umask 022
PATH=/usr/sbin:/usr/bin:/sbin:/bin

root=$1 user_id=$(($2)) limits=$3 directory=$4 socket=$5
cpu_threads=$6 memory_threads=$7 io_threads=$8
shift 8
[[ $limits != /* ]] || limits=$(<"$limits")
read -r memory_bytes thread_count descriptor_count linked_file_count linked_bytes <<<"$limits"
tmp_size=64m
[ -n "$directory" ] || tmp_size=512m

# Usage: bind_path OPTIONS PATH
# Adds a line to the table, so that one process makes all the mounts.
bind_path() {
  local options=$1,X-mount.mkdir field
  if [ ! -d "$2" ]; then
    options=$1
    [ -d "$root${2%/*}" ] || mkdir -p "$root${2%/*}"
    [ -e "$root$2" ] || : >"$root$2"
  fi
  for field in "$2" "$root$2"; do
    field=${field//\\/\\134} field=${field// /\\040} field=${field//$'\t'/\\011}
    printf '%s ' "${field//$'\n'/\\012}"
  done
  echo "none bind,nosuid,$options"
} >>"$root/mounts"

mount --no-mtab -t tmpfs -o mode=755,size=1m,nosuid,nodev sandbox "$root"
mount --no-mtab -t tmpfs -o "mode=1777,size=$tmp_size,nosuid,nodev,X-mount.mkdir" sandbox "$root/tmp"
# Read-only, or COMMAND could lower its oom_score_adj.
mount --no-mtab -t proc -o ro,hidepid=2,nosuid,nodev,noexec,X-mount.mkdir proc "$root/proc"
for path in /dev/null /dev/random /dev/urandom; do
  bind_path noexec "$path"
done
# The JVM uses no huge pages unless it can read the kernel's setting.
for path in /usr /bin /lib /lib64 /sys/devices/system/cpu /sys/kernel/mm/transparent_hugepage \
  /etc/hosts /etc/host.conf /etc/gai.conf /etc/resolv.conf /etc/nsswitch.conf \
  /etc/ld.so.cache /etc/java* /etc/crypto-policies; do
  [ ! -e "$path" ] || bind_path ro,nodev "$path"
done
while [ "$1" != -- ]; do
  [ ! -e "$1" ] || bind_path ro,nodev "$1"
  shift
done
shift
option='' previous_directory=''
for argument in "$@"; do
  # The directory may have been erased since the launch.
  if [ "$option" = --previous-directory ] && chmod 755 "$argument" 2>/dev/null; then
    bind_path ro,nodev,noexec "$argument"
    previous_directory=$argument
  fi
  option=$argument
done

seal_command=()
if [ -n "$directory" ]; then
  own_paths=("$directory")
  [ "$socket" = stdin ] || own_paths+=("$socket")
  # An operator may have restored files. It follows no symbolic link. Another replica may read a file
  # that is sealed, or is being sealed, so that one stays root's.
  find -P "${own_paths[@]}" -maxdepth 1 ! -uid "$user_id" \
    ! \( -type f -uid 0 \( -perm 444 -o -gid "$user_id" \) \) \
    -exec chown -h "$user_id:$user_id" {} +
  seal_command=(perl "${0%/*}/seal.pl" "$previous_directory" "$directory" "$linked_file_count" "$linked_bytes")
  for path in "${own_paths[@]}"; do
    bind_path nodev,noexec "$path"
  done
fi
cp --no-preserve=mode "${0%/*}/restrict.pl" "$root"
mount --no-mtab --all --fstab "$root/mounts"

# Moves the file system below an empty one that covers "/", so that ".." leads to no file of the host.
# A process enters a mount on its own root only through "/..", so this shell keeps the host's files.
mount --no-mtab -t tmpfs -o mode=755,size=4k,nosuid,nodev,noexec sandbox /
mkdir /../sandbox
mount --no-mtab --no-canonicalize --move "$root" /../sandbox
root=/../sandbox

# Under memory pressure the kernel kills a replica before it kills the wormhole.
echo 500 >/proc/self/oom_score_adj

# System V objects hold memory that belongs to no process. These settings are the IPC namespace's
# own, and a container may have made them read-only.
{
  echo 0 >/proc/sys/kernel/shmmni && echo 0 >/proc/sys/kernel/msgmni &&
    echo 0 0 0 0 >/proc/sys/kernel/sem
} 2>/dev/null || :
ulimit -n "$descriptor_count" 2>/dev/null || : # It fails only if the inherited limit is lower.

{
  echo 0 >"$memory_threads"
  echo 0 >"$io_threads"
  echo 0 >"$cpu_threads" || : # The CPU groups affect only latency.
  # After chroot the kernel also refuses the creation of user namespaces.
  exec env -i PATH="$PATH" LANG=C.UTF-8 "${seal_command[@]}" \
    prlimit --nproc="$thread_count" --data="$memory_bytes" --core=0 --rtprio=0 --nice=0 --msgqueue=0 \
    chroot "$root" \
    setpriv --reuid="$user_id" --regid="$user_id" --clear-groups --no-new-privs \
    --inh-caps=-all --bounding-set=-all \
    perl /restrict.pl "$socket" setsid "$@"
} <&0 &
command_pid=$!
if [ -n "$directory" ]; then
  bash "${0%/*}/remount.sh" "$directory" "$root$directory" "$user_id" >/dev/null &
fi
wait $command_pid

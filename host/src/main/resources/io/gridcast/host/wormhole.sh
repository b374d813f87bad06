#!/bin/bash
# Usage: wormhole.sh ROOT USER_ID JAVA_HOME CLASS_PATH DIRECTORY... -- COMMAND...
#
# Runs as root in a new mount namespace. It builds a file system on the empty directory ROOT that has
# the system's files and each DIRECTORY under its own name, and becomes COMMAND there, as USER_ID and
# in the last DIRECTORY. The entries of CLASS_PATH are copied to /classes/0, /classes/1 and so on, since
# the installation may be readable by root alone.
set -eu
umask 022
PATH=/usr/sbin:/usr/bin:/sbin:/bin

root=$1 user_id=$2 java_home=$3 class_path=$4
shift 4

bind_directory() {
  mount --no-mtab --rbind -o X-mount.mkdir "$1" "$root$1"
}

# Covers the first ancestor of a path that only its owner can enter, as one in /dev/shm can be.
cover_private_ancestor() {
  local ancestor=$root remainder=${1#/}
  while [[ $remainder == */* && -d $ancestor/${remainder%%/*} ]]; do
    ancestor+=/${remainder%%/*} remainder=${remainder#*/}
    if [[ $(stat -c %A "$ancestor") != *[xt] ]]; then
      mount --no-mtab -t tmpfs -o mode=755,nosuid,nodev wormhole "$ancestor"
    fi
  done
}

mount --no-mtab -t tmpfs -o mode=755,size=256m,nosuid,nodev wormhole "$root"
mkdir -m 1777 "$root/tmp"
mkdir "$root/classes"
for path in /usr /bin /lib /lib64 /etc /dev /proc /sys "$java_home"; do
  [ ! -d "$path" ] || bind_directory "$path"
done
IFS=: read -r -a entries <<<"$class_path"
for index in "${!entries[@]}"; do
  cp -R -L --no-preserve=mode --preserve=timestamps "${entries[index]}" "$root/classes/$index"
done
while [ "$1" != -- ]; do
  [[ $1 != /@(usr|bin|lib|lib64|etc|dev)/* ]] || cover_private_ancestor "$1"
  bind_directory "$1"
  working_directory=$1
  shift
done
shift

# With CAP_SYS_RESOURCE, it can use the blocks that ext4 reserves once the replicas have filled the disk.
capabilities=-all
bounding_set=$(sed -n 's/^CapBnd:\s*/0x/p' /proc/self/status)
((!(bounding_set >> 24 & 1))) || capabilities+=,+sys_resource

# A change of the user clears the parent-death signal.
exec chroot "$root" setpriv --reuid="$user_id" --regid="$user_id" --clear-groups --no-new-privs \
  --inh-caps="$capabilities" --ambient-caps="$capabilities" --bounding-set="$capabilities" \
  --pdeathsig KILL env -C "$working_directory" "$@"

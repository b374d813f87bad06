#!/bin/bash
# Usage: remount.sh DIRECTORY MOUNT_POINT USER_ID
#
# Runs as root in a sandbox's mount namespace, and ends with it. If DIRECTORY is deleted, it creates it
# again and mounts it. The replica could otherwise create no file, and its descriptors may be the last
# copy of the deleted ones. It mounts only a directory that it has created, so never another replica's:
# one that has replaced DIRECTORY is renamed.
set -u
directory=$1 mount_point=$2 user_id=$3
parent=${directory%/*}
is_mounted=1

exec {idle_pipe}<> <(:) # Waits without starting a process.
while ! read -r -t 0.25 -u "$idle_pipe"; do
  [[ ! $directory -ef $mount_point ]] || continue
  # A moved directory still works, and its host orders a rebuild.
  ((!is_mounted)) || [[ $(stat -c %h "$mount_point") == 0 ]] || continue
  if [[ -e $directory || -L $directory ]]; then
    # What another program has put there may be the only other copy, so it is kept.
    rmdir "$directory" 2>/dev/null ||
      mv -T "$directory" "$parent/replaced-${directory##*/}-$(date +%s%N)" || continue
  fi
  (umask 077 && mkdir -p "$parent") && mkdir "$directory" || continue
  chown "$user_id:$user_id" "$directory"
  sync "$parent" "$parent/.." "$parent/../.."
  umount --no-mtab --no-canonicalize --lazy "$mount_point"
  mount --no-mtab --no-canonicalize -o bind,nosuid,nodev,noexec "$directory" "$mount_point"
  is_mounted=$(($? == 0))
done

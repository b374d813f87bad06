# Usage: perl seal.pl PREVIOUS_DIRECTORY DIRECTORY MAX_FILE_COUNT MAX_BYTES COMMAND...
#
# Seals the state files of a predecessor, which may be running and hostile, links them into its
# successor's DIRECTORY, and runs COMMAND. A sealed file belongs to this user and is read-only, and a
# read lease proves that no descriptor or mapping can write it. No pinned page of it is left either. It
# keeps its group, by which the host still counts it as a replica's. No quota limits root, so a file
# that may get a writer goes back to the predecessor before its lease ends. The successor verifies the
# sealed files and copies or fetches the others. The two limits keep junk from pushing it over the
# host's limits. PREVIOUS_DIRECTORY may be empty. No process of DIRECTORY may be running.
#
# A thread can be preempted between the permission check of open() and its effect, for any time. So
# the leases are held while COMMAND runs. While a lease blocks a late writer, the file is replaced by a
# copy. COMMAND answers any replacement by writing the file again from its descriptor, which it then
# closes. If it does not do so in time, it is killed.
#
# The file "hashed" in DIRECTORY names the sealed files that hash.pl has verified, which COMMAND need not
# read. It counts only if GRIDCAST_HASHED_FILES names it, since an earlier COMMAND could have forged it.
use strict;
use Fcntl qw(O_WRONLY O_CREAT O_EXCL);
use POSIX qw(WNOHANG _SC_CLK_TCK);
use lib $0 =~ s/[^\/]*\z/./r;
BEGIN { require 'sealed-file.pl' }

my ($previous_directory, $directory, $max_file_count, $max_bytes, @command) = @ARGV;

# Concurrent syncs share the device's flushes.
my $sync_process_count = 16;

# A hostile directory can be endless, and its files can have gigabytes of unwritten pages. The
# 3,300 files of 12 groups get 9 s.
my $timeout_seconds = 3 + int($max_file_count / 2048);

sub get_disk_bytes {
  my ($size, $sector_count) = (stat $_[0])[7, 12];
  return $size > 512 * $sector_count ? $size : 512 * $sector_count;
}

# Unlike time(), it follows no step of the wall clock, just as the kernel's timeout of a lease.
sub get_monotonic_seconds {
  return (POSIX::times())[0] / sysconf(_SC_CLK_TCK);
}

# The directory is erased after the predecessor's end. Later, another successor may link the same files.
my $previous_entries;
my $previous_user_id = opendir($previous_entries, $previous_directory) ? (stat $previous_entries)[4] : -1;

sub is_of_predecessor {
  return (stat $_[0])[5] == $previous_user_id && (stat $previous_entries)[3] > 0;
}

# DIRECTORY must have no link to the file.
sub restore_owner {
  my ($file) = @_;
  chown($previous_user_id, -1, $file) if is_of_predecessor($file);
}

my @leases;
my %leased_inodes;
my $leased_bytes = 0;

sub add_lease {
  my ($file, $name) = @_;
  my ($inode, $size) = (stat $file)[1, 7];
  push @leases, {file => $file, name => $name, inode => $inode, size => $size};
  $leased_inodes{$inode} = 1;
  $leased_bytes += get_disk_bytes($file);
}

# Ending a lease admits its writer, and frees the space of a deleted file.
sub retain_leases {
  my ($is_retained) = @_;
  my @retained_leases;
  for my $lease (@leases) {
    if ($is_retained->($lease)) {
      push @retained_leases, $lease;
    } else {
      restore_owner($lease->{file});
    }
  }
  @leases = @retained_leases;
}

# O_TRUNC with O_RDONLY breaks no lease. Only a process outside the sandboxes can use it.
sub is_lease_intact {
  my $file = $_[0]{file};
  return has_lease($file) && is_sealed($file) && (stat $file)[7] == $_[0]{size};
}

sub is_linked {
  return (lstat "$directory/$_[0]{name}")[1] == $_[0]{inode};
}

# Separates DIRECTORY from a file that has a writer. Unlinking could lose the last copy of its data.
sub replace_with_copy {
  my ($file, $path) = @_;
  my ($user_id, $group_id) = (stat $directory)[4, 5];
  my ($content, $copy);
  unlink "$path.new";
  defined(read($file, $content, MAX_FILE_BYTES))
    && sysopen($copy, "$path.new", O_WRONLY | O_CREAT | O_EXCL, 0644)
    && syswrite($copy, $content) == length $content
    && chown($user_id, $group_id, $copy) && $copy->sync && rename("$path.new", $path)
    or die "cannot copy file=$path: $!\n";
  return $copy;
}

# An earlier launch's leases have ended.
sub renew_leases {
  opendir(my $entries, $directory) or die "cannot list directory=$directory: $!\n";
  while (defined(my $name = readdir $entries)) {
    my $file = is_state_name($name) && open_file("$directory/$name");
    next unless $file && is_sealed($file);
    my $is_leased = take_lease($file);
    next unless $is_leased || $!{EAGAIN};
    if ($is_leased && (!is_of_predecessor($file) || evict_pages($file))) {
      add_lease($file, $name);
    } else {
      replace_with_copy($file, "$directory/$name");
      restore_owner($file);
    }
  }
}

sub lease_previous_files {
  my ($deadline) = @_;
  return if $previous_user_id < 0;
  while (get_monotonic_seconds() <= $deadline && @leases < $max_file_count
    && defined(my $name = readdir $previous_entries)) {
    next if !is_state_name($name) || lstat "$directory/$name";
    my $file = open_file("$previous_directory/$name") or next;
    # The end of a second name's lease would return the file to the predecessor.
    next if $leased_inodes{(stat $file)[1]} || !take_lease($file);
    my $bytes = get_disk_bytes($file);
    next if $bytes > MAX_FILE_BYTES || $leased_bytes + $bytes > $max_bytes;
    unless (is_sealed($file)) {
      next unless remove_marks($file) && (stat $file)[4] == $previous_user_id;
      next unless evict_pages($file) && chown($>, -1, $file);
      chmod(SEALED_MODE, $file); # In this order, since an owner can change the mode again.
    }
    add_lease($file, $name); # link_previous_files tests whether a writer has broken it.
  }
}

# Returns the leases whose files it has synced by the deadline.
sub sync_files {
  my ($deadline, @unsynced) = @_;
  pipe(my $reader, my $writer) or return;
  my @children;
  for my $first_index (grep { $_ < @unsynced } 0 .. $sync_process_count - 1) {
    my $child = fork // next;
    if ($child == 0) {
      for (my $index = $first_index; $index < @unsynced; $index += $sync_process_count) {
        last if get_monotonic_seconds() > $deadline;
        next unless $unsynced[$index]{file}->sync;
        mark_synced($unsynced[$index]{file});
        syswrite($writer, "$index\n");
      }
      POSIX::_exit(0);
    }
    push @children, $child;
  }
  close $writer;
  my @indexes = <$reader>;
  waitpid($_, 0) for @children;
  return @unsynced[@indexes];
}

# It follows all changes of owners, so that the first sync commits those and the others are short.
sub link_previous_files {
  my ($deadline) = @_;
  my (@synced, @unsynced);
  push @{is_synced($_->{file}) ? \@synced : \@unsynced}, $_ for grep { !is_linked($_) } @leases;
  for my $lease (@synced, sync_files($deadline, @unsynced)) {
    my $path = "$directory/$lease->{name}";
    next unless link("$previous_directory/$lease->{name}", "$path.new");
    # link() follows no symbolic link, but the name may have been given to another file.
    rename("$path.new", $path) if (lstat "$path.new")[1] == $lease->{inode} && is_lease_intact($lease);
    unlink "$path.new";
  }
}

# The disk can damage a hashed file. A replica that meets damage deletes its file "verified", and exits,
# and a successor may then lose its directory. So only the first successor of an undamaged predecessor
# relies on the marks.
sub may_use_marks {
  my $xattr_create = 1;
  return scalar lstat("$directory/verified") if $previous_user_id < 0;
  return lstat("$previous_directory/verified")
    && write_attribute($previous_entries, 'trusted.gridcast.inherited', '', $xattr_create);
}

sub list_hashed_files {
  my $list_name = 'hashed';
  delete $ENV{GRIDCAST_HASHED_FILES};
  unlink "$directory/$list_name";
  my @names = map { "$_->{name}\n" } grep { is_hashed($_->{file}) && is_lease_intact($_) } @leases;
  return unless @names && may_use_marks();
  sysopen(my $list, "$directory/$list_name", O_WRONLY | O_CREAT | O_EXCL, 0444) or return;
  $ENV{GRIDCAST_HASHED_FILES} = $list_name if syswrite($list, join('', @names));
}

# Returns 0 if no file needs it. Without it, each replica hashes all files itself.
sub start_hasher {
  return 0 unless grep { needs_hash($_->{file}) } @leases;
  my $hasher = fork // return 0;
  return $hasher if $hasher;
  exec $^X, $0 =~ s/[^\/]*\z/hash.pl/r, $previous_directory, $directory or POSIX::_exit(1);
}

# Half of the time for which Linux blocks a writer, and at most 10 s.
sub read_replacement_timeout_seconds {
  open(my $setting, '<', '/proc/sys/fs/lease-break-time') or return 0;
  my $break_seconds = <$setting>;
  return $break_seconds < 20 ? $break_seconds / 2 : 10;
}

# Returns whether COMMAND may still read the file, or dies if it must end first.
sub is_lease_needed {
  my ($lease, $poll_time) = @_;
  my $path = "$directory/$lease->{name}";
  if (!$lease->{deadline}) {
    # COMMAND deletes a file before the eraser opens its last link for writing, so that is tested second.
    my $is_intact = is_lease_intact($lease);
    return 0 unless is_linked($lease);
    return 1 if $is_intact;
    $lease->{deadline} = $poll_time + read_replacement_timeout_seconds();
    $lease->{copy} = replace_with_copy($lease->{file}, $path);
  }
  my $has_changed = (stat $lease->{file})[7] != $lease->{size};
  die "another process is writing sealed file=$path\n"
    if $has_changed || get_monotonic_seconds() >= $lease->{deadline};
  # One more second lets COMMAND close its descriptor after it has replaced the copy.
  $lease->{release_time} //= get_monotonic_seconds() + 1 if (stat $lease->{copy})[3] == 0;
  return !$lease->{release_time} || get_monotonic_seconds() < $lease->{release_time};
}

# A writer causes SIGIO, and a test of all leases. Otherwise they take turns, which finds deleted files.
my $has_writer = 0;
my $poll_count = 0;

sub poll_leases {
  my $poll_time = get_monotonic_seconds();
  my $turn_count = $has_writer ? 1 : 1 + int(@leases / 256);
  $has_writer = 0;
  my $index = $poll_count++;
  retain_leases(sub { $index++ % $turn_count && !$_[0]{deadline} || is_lease_needed($_[0], $poll_time) });
}

$SIG{IO} = sub { $has_writer = 1 };
$SIG{CHLD} = sub { }; # It only ends the sleep below.
renew_leases();
my $deadline = get_monotonic_seconds() + $timeout_seconds;
lease_previous_files($deadline);
link_previous_files($deadline);
retain_leases(\&is_linked);
list_hashed_files();

my $child = @leases ? fork // die "cannot fork: $!\n" : 0;
exec { $command[0] } @command or die "cannot run command=$command[0]: $!\n" if $child == 0;
my $hasher = start_hasher();
END { kill 'KILL', $hasher if $hasher }
while (waitpid($child, WNOHANG) == 0) {
  $hasher = 0 if $hasher && waitpid($hasher, WNOHANG) != 0;
  unless (eval { poll_leases(); 1 }) {
    kill 'KILL', $child;
    waitpid($child, 0);
    retain_leases(\&is_linked);
    die $@;
  }
  sleep 1;
}
retain_leases(\&is_linked);
exit($? & 127 ? 128 + ($? & 127) : $? >> 8);

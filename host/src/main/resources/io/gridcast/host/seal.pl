# Usage: perl seal.pl PREVIOUS_DIRECTORY DIRECTORY MAX_FILE_COUNT MAX_BYTES COMMAND...
#
# Seals the state files of a predecessor, which may be running and hostile, links them into its
# successor's DIRECTORY, and runs COMMAND. A sealed file belongs to this user and is read-only, and a
# read lease proves that no descriptor or mapping can write it. It keeps its group, by which the host
# still counts it as a replica's. The successor hashes the sealed files and copies or fetches the
# others. The two limits keep junk from pushing it over the host's limits. PREVIOUS_DIRECTORY may be
# empty. No process of DIRECTORY may be running.
#
# A thread can be preempted between the permission check of open() and its effect, for any time. So
# the leases are held while COMMAND runs. While a lease blocks a late writer, the file is replaced by a
# copy. COMMAND answers any replacement by writing the file again from its descriptor, which it then
# closes. If it does not do so in time, it is killed.
use strict;
use Fcntl qw(O_RDONLY O_WRONLY O_CREAT O_EXCL O_NOFOLLOW O_NONBLOCK F_RDLCK);
use IO::Handle;
use POSIX qw(WNOHANG);

my ($previous_directory, $directory, $max_file_count, $max_bytes, @command) = @ARGV;
my ($f_setlease, $f_getlease) = (1024, 1025);
my $sealed_mode = 0444;

# Not state-pack-*: the successor keeps its own packs' indexes in memory, so none may be hostile.
my $name_pattern = qr/\Astate-(?:[0-9]{1,9}|shard)-[0-9a-f]{64}\z/;

# The largest block file: 64 MiB of content, and its digests.
my $max_file_bytes = 65 << 20;

# A hostile directory can be endless, and its files can have gigabytes of unwritten pages. The
# 3,300 files of 12 groups take 1.7 s on an idle disk, and get 9 s.
my $timeout_seconds = 3 + int($max_file_count / 2048);

# Opens a regular file. It resolves the name once, and waits for neither a FIFO nor a lease.
sub open_file {
  sysopen(my $file, $_[0], O_RDONLY | O_NOFOLLOW | O_NONBLOCK) or return;
  return -f $file ? $file : undef;
}

sub is_sealed {
  my ($mode, $user_id) = (stat $_[0])[2, 4];
  return $user_id == $> && ($mode & 07777) == $sealed_mode;
}

sub get_disk_bytes {
  my ($size, $sector_count) = (stat $_[0])[7, 12];
  return $size > 512 * $sector_count ? $size : 512 * $sector_count;
}

my @leases;
my $leased_bytes = 0;

sub add_lease {
  my ($file, $name) = @_;
  my ($inode, $size) = (stat $file)[1, 7];
  push @leases, {file => $file, name => $name, inode => $inode, size => $size};
  $leased_bytes += get_disk_bytes($file);
}

# O_TRUNC with O_RDONLY breaks no lease. Only a process outside the sandboxes can use it.
sub is_lease_intact {
  my $file = $_[0]{file};
  return fcntl($file, $f_getlease, 0) == F_RDLCK && is_sealed($file) && (stat $file)[7] == $_[0]{size};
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
  defined(read($file, $content, $max_file_bytes))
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
    my $file = $name =~ $name_pattern && open_file("$directory/$name");
    next unless $file && is_sealed($file);
    if (fcntl($file, $f_setlease, F_RDLCK)) {
      add_lease($file, $name);
    } elsif ($!{EAGAIN}) {
      replace_with_copy($file, "$directory/$name");
    }
  }
}

sub lease_previous_files {
  my ($deadline) = @_;
  opendir(my $entries, $previous_directory) or return;
  my $previous_user_id = (stat $entries)[4];
  while (time <= $deadline && @leases < $max_file_count && defined(my $name = readdir $entries)) {
    next if $name !~ $name_pattern || lstat "$directory/$name";
    my $file = open_file("$previous_directory/$name") or next;
    next if get_disk_bytes($file) > $max_file_bytes;
    unless (is_sealed($file)) {
      # In this order, since an owner can change the mode again.
      next unless (stat $file)[4] == $previous_user_id && chown($>, -1, $file) && chmod($sealed_mode, $file);
    }
    next unless fcntl($file, $f_setlease, F_RDLCK);
    my $bytes = get_disk_bytes($file); # It could grow until now.
    add_lease($file, $name) if $bytes <= $max_file_bytes && $leased_bytes + $bytes <= $max_bytes;
  }
}

# It follows all changes of owners, so that the first sync commits those and the others are short.
sub link_previous_files {
  my ($deadline) = @_;
  for my $lease (grep { !is_linked($_) && time <= $deadline && $_->{file}->sync } @leases) {
    my $path = "$directory/$lease->{name}";
    next unless link("$previous_directory/$lease->{name}", "$path.new");
    # link() follows no symbolic link, but the name may have been given to another file.
    rename("$path.new", $path) if (lstat "$path.new")[1] == $lease->{inode} && is_lease_intact($lease);
    unlink "$path.new";
  }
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
  die "another process is writing sealed file=$path\n" if $has_changed || time >= $lease->{deadline};
  # One more second lets COMMAND close its descriptor after it has replaced the copy.
  $lease->{release_time} //= time + 2 if (stat $lease->{copy})[3] == 0;
  return !$lease->{release_time} || time < $lease->{release_time};
}

$SIG{IO} = $SIG{CHLD} = sub { }; # They only end the sleep below.
renew_leases();
my $deadline = time + $timeout_seconds;
lease_previous_files($deadline);
link_previous_files($deadline);
@leases = grep { is_linked($_) } @leases;

my $child = @leases ? fork // die "cannot fork: $!\n" : 0;
exec { $command[0] } @command or die "cannot run command=$command[0]: $!\n" if $child == 0;
while (waitpid($child, WNOHANG) == 0) {
  my $poll_time = time;
  # Dropping a lease admits its writer, and frees the space of a deleted file.
  unless (eval { @leases = grep { is_lease_needed($_, $poll_time) } @leases; 1 }) {
    kill 'KILL', $child;
    waitpid($child, 0);
    die $@;
  }
  sleep 1;
}
exit($? & 127 ? 128 + ($? & 127) : $? >> 8);

# Usage: perl seal.pl PREVIOUS_DIRECTORY DIRECTORY MAX_FILE_COUNT MAX_BYTES COMMAND...
#
# Seals the state files of a predecessor, which may be running and hostile, links them into its
# successor's DIRECTORY, and runs COMMAND. A sealed file belongs to this user and is read-only, and a
# read lease proves that no descriptor or mapping can write it. The successor hashes the sealed files
# and copies or fetches the others. The two limits keep junk from pushing it over the host's limits.
# No process of DIRECTORY may be running.
#
# A thread can be preempted between the permission check of open() and its effect, for any time. So
# the leases are held while COMMAND runs, and a late write kills it.
use strict;
use Fcntl qw(O_RDONLY O_NOFOLLOW O_NONBLOCK F_RDLCK);
use IO::Handle;
use POSIX qw(WNOHANG);

my ($previous_directory, $directory, $max_file_count, $max_bytes, @command) = @ARGV;
my ($f_setlease, $f_getlease) = (1024, 1025);
my $sealed_mode = 0444;
my $name_pattern = qr/\Astate-[0-9]{1,9}-[0-9a-f]{64}\z/;

# A hostile directory can be endless, and its files can have gigabytes of unwritten pages.
my $timeout_seconds = 3;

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
  my ($file, $path) = @_;
  push @leases, {file => $file, path => $path, size => (stat $file)[7]};
  $leased_bytes += get_disk_bytes($file);
}

# An earlier launch's leases have ended.
sub renew_leases {
  opendir(my $entries, $directory) or die "cannot list directory=$directory: $!\n";
  while (defined(my $name = readdir $entries)) {
    my $path = "$directory/$name";
    my $file = $name =~ $name_pattern && open_file($path);
    next unless $file && is_sealed($file);
    if (fcntl($file, $f_setlease, F_RDLCK)) {
      add_lease($file, $path);
    } elsif ($!{EAGAIN}) { # The file has a writer.
      unlink $path or die "cannot unlink file=$path: $!\n";
    }
  }
}

sub link_previous_files {
  opendir(my $entries, $previous_directory) or return;
  my $previous_user_id = (stat $entries)[4];
  my $deadline = time + $timeout_seconds;
  while (time < $deadline && @leases < $max_file_count && defined(my $name = readdir $entries)) {
    my $path = "$directory/$name";
    next if $name !~ $name_pattern || lstat $path;
    my $file = open_file("$previous_directory/$name") or next;
    my ($inode, $user_id) = (stat $file)[1, 4];
    unless (is_sealed($file)) {
      # In this order, since an owner can change the mode again.
      next unless $user_id == $previous_user_id && chown($>, 0 + $), $file) && chmod($sealed_mode, $file);
    }
    next unless fcntl($file, $f_setlease, F_RDLCK);
    next if $leased_bytes + get_disk_bytes($file) > $max_bytes;
    next unless $file->sync && link("$previous_directory/$name", "$path.new");
    # link() follows no symbolic link, but the name may have been given to another file.
    if ((lstat "$path.new")[1] == $inode && rename("$path.new", $path)) {
      add_lease($file, $path);
    } else {
      unlink "$path.new";
    }
  }
}

$SIG{IO} = $SIG{CHLD} = sub { }; # They only end the sleep below.
renew_leases();
link_previous_files();

my $child = fork // die "cannot fork: $!\n";
exec(@command) or die "cannot run command=$command[0]: $!\n" if $child == 0;
while (waitpid($child, WNOHANG) == 0) {
  @leases = grep { (stat $_->{file})[3] > 0 } @leases; # A descriptor would keep the space allocated.
  for my $lease (@leases) {
    # O_TRUNC with O_RDONLY breaks no lease.
    my $file = $lease->{file};
    next if fcntl($file, $f_getlease, 0) == F_RDLCK && (stat $file)[7] == $lease->{size};
    kill 'KILL', $child;
    waitpid($child, 0);
    unlink $lease->{path};
    die "another process is writing sealed file=$lease->{path}\n";
  }
  sleep 1;
}
exit($? & 127 ? 128 + ($? & 127) : $? >> 8);

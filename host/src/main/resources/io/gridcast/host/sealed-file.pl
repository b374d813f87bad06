# What seal.pl and hash.pl know about one state file, whose directory a hostile replica may change.
use strict;
use Fcntl qw(O_RDONLY O_NOFOLLOW O_NONBLOCK F_RDLCK);
use IO::Handle;
use POSIX qw(_SC_PAGESIZE sysconf uname);

use constant SEALED_MODE => 0444;

# The largest block file: 64 MiB of content, and its digests.
use constant MAX_FILE_BYTES => 65 << 20;

# A replica reads a file of up to one piece whole.
my $min_hashed_bytes = 512 << 10;

my ($f_setlease, $f_getlease) = (1024, 1025);

# The numbers of mmap, munmap, mincore and fadvise64. restrict.pl refuses other machines.
my ($mmap, $munmap, $mincore, $fadvise) = (uname)[4] eq 'aarch64' ? (222, 215, 232, 223) : (9, 11, 27, 221);
my ($prot_read, $map_shared, $fadvise_random, $fadvise_dont_need) = (1, 1, 1, 4);

# The numbers of fsetxattr, fgetxattr and fremovexattr. Only root can use the attribute. It exists once
# the file was synced after its sealing, and holds the file's mark once hash.pl has verified it.
my ($set_attribute, $get_attribute, $remove_attribute) = (uname)[4] eq 'aarch64' ? (7, 10, 16) : (190, 193, 199);
my $synced_attribute = 'trusted.gridcast.synced';

# A reinstallation voids the marks on a disk that it has kept, since root may have forged them.
my $machine_id = '';
if (open(my $id_file, '<', '/etc/machine-id')) {
  read($id_file, $machine_id, 32);
}

# The first attempt may find dirty pages, and a running replica reads some pages again.
my $max_eviction_count = 5;

# Not state-pack-*: the successor keeps its own packs' indexes in memory, so none may be hostile.
sub is_state_name {
  return $_[0] =~ /\Astate-(?:[0-9]{1,9}|shard)-[0-9a-f]{64}\z/;
}

# Opens a regular file. It resolves the name once, and waits for neither a FIFO nor a lease.
sub open_file {
  sysopen(my $file, $_[0], O_RDONLY | O_NOFOLLOW | O_NONBLOCK) or return;
  return -f $file ? $file : undef;
}

sub is_sealed {
  my ($mode, $user_id) = (stat $_[0])[2, 4];
  return $user_id == $> && ($mode & 07777) == SEALED_MODE;
}

sub take_lease {
  return fcntl($_[0], $f_setlease, F_RDLCK);
}

# It is false as soon as a writer waits.
sub has_lease {
  return fcntl($_[0], $f_getlease, 0) == F_RDLCK;
}

# Direct I/O into a shared mapping pins pages, and can write them after munmap() and close(), despite
# a lease. Linux evicts no such page, and the caller's lease prevents new ones. So a file is safe once
# each of its pages has been absent from the page cache.
sub evict_pages {
  my ($file) = @_;
  my $size = (stat $file)[7] or return 1;
  my $address = syscall($mmap, 0, 0 + $size, $prot_read, $map_shared, fileno $file, 0);
  return 0 if $address == -1;
  my $remaining_pages = "\1" x (1 + int(($size - 1) / sysconf(_SC_PAGESIZE)));
  for (my $count = 0; $count < $max_eviction_count && $remaining_pages =~ /\x01/; $count++) {
    last if $count == 1 && !$file->sync;
    syscall($fadvise, fileno $file, 0, 0, $fadvise_dont_need);
    my $resident_pages = "\1" x length $remaining_pages;
    last if syscall($mincore, $address, 0 + $size, $resident_pages) != 0;
    $remaining_pages &= $resident_pages;
  }
  syscall($munmap, $address, 0 + $size);
  return $remaining_pages !~ /\x01/;
}

# The kernel would queue megabytes ahead of every sync on the device.
sub disable_read_ahead {
  syscall($fadvise, fileno $_[0], 0, 0, $fadvise_random);
}

sub write_attribute {
  my ($file, $name, $value, $flags) = @_;
  return syscall($set_attribute, fileno $file, $name, $value, length $value, $flags) == 0;
}

sub read_synced_attribute {
  my $value = "\0" x 128;
  my $length = syscall($get_attribute, fileno $_[0], $synced_attribute, $value, length $value);
  return $length < 0 ? undef : substr($value, 0, $length);
}

# Any write changes the modification time, which only the owner can set back.
sub compute_mark {
  return join(' ', $machine_id, (stat $_[0])[7, 9]);
}

sub is_synced {
  return defined read_synced_attribute($_[0]);
}

sub is_hashed {
  return read_synced_attribute($_[0]) eq compute_mark($_[0]);
}

sub needs_hash {
  my $size = (stat $_[0])[7];
  return $size > $min_hashed_bytes && $size <= MAX_FILE_BYTES && !is_hashed($_[0]);
}

sub mark_synced {
  write_attribute($_[0], $synced_attribute, '', 0);
}

sub mark_hashed {
  write_attribute($_[0], $synced_attribute, compute_mark($_[0]), 0);
}

sub remove_marks {
  return syscall($remove_attribute, fileno $_[0], $synced_attribute) == 0 || !is_synced($_[0]);
}

1;

# Usage: perl hash.pl PREVIOUS_DIRECTORY DIRECTORY
#
# Compares each large sealed file of DIRECTORY with the digest list at its end, once, and marks it as
# hashed. Later replicas then compare only that list with the committed digest. It begins when
# PREVIOUS_DIRECTORY has been erased, since the successor reads the same files until then.
use strict;
use Digest::SHA qw(sha256);
use lib $0 =~ s/[^\/]*\z/./r;
BEGIN { require 'sealed-file.pl' }

my ($previous_directory, $directory) = @ARGV;

# The format of io.gridcast.storage.blockfile.
my ($block_bytes, $digest_bytes, $piece_bytes) = (4096, 32, 512 << 10);

sub read_range {
  my ($file, $position, $length) = @_;
  my $bytes = '';
  sysseek($file, $position, 0) && sysread($file, $bytes, $length);
  return $bytes;
}

sub matches_digest_list {
  my ($file) = @_;
  my $size = (stat $file)[7];
  return 0 if $size % ($block_bytes + $digest_bytes) != 0;
  my $content_bytes = $size / ($block_bytes + $digest_bytes) * $block_bytes;
  my $digest = Digest::SHA->new(256);
  for (my $position = 0; $position < $content_bytes; $position += $piece_bytes) {
    my $length = $content_bytes - $position < $piece_bytes ? $content_bytes - $position : $piece_bytes;
    $digest->add(map { sha256($_) } unpack("(a$block_bytes)*", read_range($file, $position, $length)));
    return 0 unless has_lease($file); # The eraser may be waiting.
  }
  return $digest->digest eq sha256(read_range($file, $content_bytes, $size - $content_bytes));
}

sub hash_file {
  my $file = open_file($_[0]) or return;
  return unless is_sealed($file) && needs_hash($file) && take_lease($file);
  # A write within the same second would leave the mark valid.
  my $modified_time = (stat $file)[9];
  sleep 2 if abs(time - $modified_time) < 2;
  return unless $modified_time < time - 1 && $file->sync && evict_pages($file);
  disable_read_ahead($file);
  mark_hashed($file) if matches_digest_list($file) && is_sealed($file) && has_lease($file);
}

$SIG{IO} = 'IGNORE';
setpriority(0, 0, 19);
sleep 1 while -e $previous_directory;
opendir(my $entries, $directory) or die "cannot list directory=$directory: $!\n";
while (defined(my $name = readdir $entries)) {
  hash_file("$directory/$name") if is_state_name($name);
}

# Usage: perl quota.pl DEVICE USER_ID...
#
# Prints "USER_ID MAX_BYTES MAX_FILE_COUNT" for each user that has a quota on DEVICE. These are the
# hard limits, and 0 stands for none. It prints nothing for a file system without user quotas.
use strict;
use Config;

my $quotactl = $Config{archname} =~ /^aarch64/ ? 60 : 179;
my $get_user_quota = 0x800007 << 8; # QCMD(Q_GETQUOTA, USRQUOTA)
my $device = shift;
for my $user_id (@ARGV) {
  my $quota = "\0" x 72; # struct if_dqblk, whose blocks have 1,024 bytes
  if (syscall($quotactl, $get_user_quota, $device, 0 + $user_id, $quota) == 0) {
    my ($max_block_count, $max_file_count) = unpack('Q x16 Q', $quota);
    print join(' ', $user_id, $max_block_count * 1024, $max_file_count), "\n";
  }
}

package io.gridcast.replica.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.ReplicaFrame;
import org.junit.jupiter.api.Test;

class ClientLinkTest {
  private static final byte[] REPLY = new byte[10_000];
  private static final long REQUEST_ID = 77;

  @Test
  void sendsDigestAndWholeReplyOnceEachUntilSessionIsOpenedAgain() {
    ClientLink link = new ClientLink(null, null, null, null);
    link.openSession(new ClientFrame.OpenSession(1, 0));
    link.digestThreshold = REPLY.length;
    byte[] digest = new ReplicaFrame.ReplyDigest(REQUEST_ID, Fingerprint.compute(REPLY)).encode();

    assertThat(link.prepareReply(1, REQUEST_ID, REPLY, false)).isEqualTo(digest);
    link.digestThreshold = ClientFrame.DigestThreshold.NONE;
    assertThat(link.prepareReply(1, REQUEST_ID, REPLY, false)).isNull();
    assertThat(link.prepareReply(1, REQUEST_ID, REPLY, true)).isSameAs(REPLY);
    assertThat(link.prepareReply(1, REQUEST_ID, REPLY, true)).isNull();

    link.openSession(new ClientFrame.OpenSession(1, 0));
    assertThat(link.prepareReply(1, REQUEST_ID, REPLY, false)).isSameAs(REPLY);
  }
}

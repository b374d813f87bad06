package io.gridcast.fuzz;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.PlacementStatus;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.transfer.TransferResult;
import io.gridcast.protocol.transfer.TransferStatus;
import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.admin.AdminRequest;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import io.gridcast.wormhole.link.AgentFrame;
import io.gridcast.wormhole.link.AgentRequest;
import io.gridcast.wormhole.tools.AdminDecoder;
import io.gridcast.wormhole.tools.AgentCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** The public wire formats. */
final class WireTargets {
  private WireTargets() {}

  static List<FuzzTarget> listTargets() throws IOException {
    return List.of(
        FuzzTarget.createCodec("wormhole-call", WormholeCall.class, WormholeCall::readFrom),
        FuzzTarget.createCodec("wormhole-notice", WormholeNotice.class, WormholeNotice::readFrom),
        createAgentFrameTarget(),
        FuzzTarget.createCodec("agent-request", AgentRequest.class, AgentCodec::readRequest),
        FuzzTarget.createCodec("client-frame", ClientFrame.class, ClientFrame::readFrom),
        FuzzTarget.createCodec("replica-frame", ReplicaFrame.class, ReplicaFrame::readFrom),
        FuzzTarget.createCodec("peer-frame", PeerFrame.class, PeerFrame::readFrom),
        FuzzTarget.createCodec("group-origin", GroupOrigin.class, GroupOrigin::readFrom),
        FuzzTarget.createCodec("placement", Placement.class, Placement::readFrom),
        FuzzTarget.createCodec(
            "placement-status", PlacementStatus.class, PlacementStatus::readFrom),
        FuzzTarget.createCodec("transfer-result", TransferResult.class, TransferResult::readFrom),
        FuzzTarget.createCodec("transfer-status", TransferStatus.class, TransferStatus::readFrom),
        FuzzTarget.createCodec("request", Request.class, Request::readFrom),
        FuzzTarget.createCodec("batch", Batch.class, Batch::readProposal),
        FuzzTarget.createCodec("record-header", RecordHeader.class, RecordHeader::readFrom),
        createAdminTarget("admin-request", AdminRequest.class),
        createAdminTarget("admin-status", WormholeStatus.class));
  }

  private static FuzzTarget createAdminTarget(String name, Class<?> type) throws IOException {
    return FuzzTarget.create(
            name,
            List.of(encodeAdminMessage(Samples.createSample(type))),
            input -> {
              Object value = decodeAdminMessage(input, type);
              if (!decodeAdminMessage(encodeAdminMessage(value), type).equals(value)) {
                throw new AssertionError("value=" + value + " changes in a round trip");
              }
            })
        .withException(IOException.class)
        .withAllocationMib(1);
  }

  private static Object decodeAdminMessage(byte[] bytes, Class<?> type) throws IOException {
    return AdminDecoder.readMessage(new DataInputStream(new ByteArrayInputStream(bytes)), type);
  }

  private static FuzzTarget createAgentFrameTarget() {
    List<byte[]> samples =
        Arrays.stream(AgentFrame.class.getPermittedSubclasses())
            .map(type -> encodeAgentFrame((AgentFrame) Samples.createSample(type)))
            .toList();
    return FuzzTarget.create(
            "agent-frame",
            samples,
            input ->
                FuzzTarget.checkCanonical(
                    input, encodeAgentFrame(Decoder.decode(input, AgentFrame::readFrom))))
        .withException(MalformedDataException.class);
  }

  private static byte[] encodeAgentFrame(AgentFrame frame) {
    return AgentCodec.writeFrame(frame, new Encoder(AgentFrame.FRAME_BYTES)).toBytes();
  }

  private static byte[] encodeAdminMessage(Object value) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    AdminCodec.writeMessage(new DataOutputStream(output), value);
    return output.toByteArray();
  }
}

package io.gridcast.fuzz;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.storage.backup.BackupIndex;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.List;

/** The formats that contain a snapshot. */
final class BackupTargets {
  private static final GroupSnapshot SNAPSHOT =
      new GroupSnapshot(
          1,
          Digest.compute(new byte[1]),
          70,
          80,
          new HistoryId(9),
          List.of(new Fork(5, 6)),
          VerificationKey.NONE,
          new StateSummary(5, Digest.ZERO, 100));

  private BackupTargets() {}

  static List<FuzzTarget> listTargets() {
    BackupIndex index = new BackupIndex(3, List.of(SNAPSHOT));
    return List.of(
        FuzzTarget.create(
                "transfer-order",
                List.of(
                    new TransferOrder(TransferOrder.Step.EXPORT, 1, null).encode(),
                    new TransferOrder(TransferOrder.Step.ADOPT, 2, SNAPSHOT).encode()),
                input ->
                    FuzzTarget.checkCanonical(
                        input, Decoder.decode(input, TransferOrder::readFrom).encode()))
            .withException(MalformedDataException.class),
        FuzzTarget.create(
                "backup-index",
                List.of(index.encode()),
                input -> {
                  byte[] file =
                      new Encoder(0).putFixedBytes(input).put(Digest.compute(input)).toBytes();
                  FuzzTarget.checkCanonical(file, BackupIndex.decodeFile(file).encodeFile());
                })
            .withException(MalformedDataException.class));
  }
}

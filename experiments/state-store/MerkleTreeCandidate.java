import io.gridcast.wormhole.api.Checkpoint;
import java.io.IOException;
import java.nio.file.Path;

/** The product's store. */
public final class MerkleTreeCandidate implements Candidate {
  private StoreProcess process;

  public static void main(String[] args) throws Exception {
    CheckpointBenchmark.measureCandidate(new MerkleTreeCandidate(), args);
  }

  @Override
  public void open(Path directory) throws IOException {
    process = new StoreProcess(0, directory);
    process.restoreCheckpoint(Checkpoint.INITIAL);
  }

  @Override
  public byte[] get(byte[] key) {
    return process.store.getGroupStore(0).get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    process.store.getGroupStore(0).put(key, value);
  }

  @Override
  public void startCheckpoint(long index) {
    process.store.startCheckpoint(index, new byte[0]);
    process.store.getGroupStore(0).startCheckpoint(index);
  }

  @Override
  public String finishCheckpoint(long index) {
    Checkpoint checkpoint = process.awaitCheckpoint();
    if (index >= 3) {
      process.store.releaseCheckpoint(index - 3);
    }
    return checkpoint.root().toString();
  }

  @Override
  public void close() {
    process.close();
  }
}

package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.TransferGrant;
import io.gridcast.storage.TransferStore;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The ordering thread's half of a group's {@link GroupTransfers}. */
final class LsmTransferStore implements TransferStore {
  private final GroupEngine engine;
  private final LsmStateStore store;
  private @Nullable StagedManifest staged;
  private boolean isAdoptionQueued;
  private ShardEngine.@Nullable RestoredGroup adopted;

  LsmTransferStore(GroupEngine engine, LsmStateStore store) {
    this.engine = engine;
    this.store = store;
  }

  @Override
  public void setGrants(List<TransferGrant> grants) {
    engine.postToLiveGroup(live -> engine.getTransfers().setGrants(grants, live.getHistory()));
  }

  @Override
  public void releaseUnknownFiles() {
    engine.postAction(engine.getFiles()::releaseUnknownFiles);
  }

  @Override
  public void stageManifest(@Nullable Digest root) {
    if (!Objects.equals(root, staged == null ? null : staged.getRoot())) {
      StagedManifest manifest = root == null ? null : new StagedManifest(root);
      staged = manifest;
      engine.postAction(() -> engine.getTransfers().setStagedManifest(manifest));
    }
  }

  @Override
  public long getUnstagedBytes() {
    return staged == null ? Long.MAX_VALUE : staged.getRemainingBytes();
  }

  @Override
  public boolean prepareAdoption() {
    if (!isAdoptionQueued) {
      isAdoptionQueued = true;
      engine.postToLiveGroup(live -> live.queueAdoption(restored -> adopted = restored));
    }
    return adopted != null;
  }

  @Override
  public void finishAdoption() {
    store.replaceRows(Objects.requireNonNull(adopted, "the adoption is not prepared"));
    adopted = null;
    isAdoptionQueued = false;
  }
}

package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Digest;
import io.gridcast.worker.budget.Metered;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Passes each call to the version that the group has agreed on for the next entry. */
public final class ActiveApplication implements StateMachine, Metered {
  private final Applications applications;
  private @Nullable StateMachine active;
  private Metered meter = Metered.UNLIMITED;

  public ActiveApplication(Applications applications) {
    this.applications = applications;
  }

  public void activateVersion(Digest version) {
    meter.resetFields(); // Later checkpoints reset only the active version.
    active = applications.getApplication(version);
    meter = Metered.getMeter(active);
  }

  @Override
  public void setStepLimit(int stepLimit, int toleratedSteps) {
    meter.setStepLimit(stepLimit, toleratedSteps);
  }

  @Override
  public int getUsedSteps() {
    return meter.getUsedSteps();
  }

  @Override
  public long getReloadNanos() {
    return meter.getReloadNanos();
  }

  @Override
  public void setLocal(boolean isLocal) {
    meter.setLocal(isLocal);
  }

  @Override
  public void resetFields() {
    meter.resetFields();
  }

  @Override
  public long getResetNanos() {
    return meter.getResetNanos();
  }

  @Override
  public void prepareInstance() {
    meter.prepareInstance();
  }

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    return Objects.requireNonNull(active).applyUpdate(message, transaction);
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return Objects.requireNonNull(active).answerQuery(message, state);
  }

  @Override
  public void applyView(Membership membership, Transaction transaction) {
    Objects.requireNonNull(active).applyView(membership, transaction);
  }

  @Override
  public boolean mayFollowGroup(ClientId client) {
    return Objects.requireNonNull(active).mayFollowGroup(client);
  }
}

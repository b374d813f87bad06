import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterEntry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Restores a backup into a shard with one faulty member, and looks for a forged revocation. */
public final class ForgeryDuringRestore {
  private static final int FAULTY_SLOT = 6;

  public static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    Path backup = directory.resolve("backup");
    try (FaultyCell lostCell =
        new FaultyCell(directory, "lost-cell", Integer.parseInt(arguments[1]) + 50, 1, "")) {
      lostCell.cell.waitUntilReady(Duration.ofSeconds(240));
      lostCell.runCommand("publish --substation 0 7 230.5");
      lostCell.runCommand("backup --out " + backup);
    } catch (Exception e) {
      e.printStackTrace();
      System.exit(2);
    }
    FaultyCell.runAndExit(
        arguments, 1, "0:" + FAULTY_SLOT, (cell, isControl) -> runScenario(cell, backup, isControl));
  }

  private static int runScenario(FaultyCell cell, Path backup, boolean isControl) throws Exception {
    // Only the credential is used, which the administrator shows to every member.
    Credential administrator =
        cell.getBundle(new ClientId(Role.ADMINISTRATOR, 0)).getGroup(0).credential();
    RosterEntry revocation = new RosterEntry(new ClientId(Role.SUBSTATION, 0), 1L << 62, false);
    cell.startLateVoter(
        FAULTY_SLOT,
        !isControl,
        new Request(administrator, 0, 1, Long.MAX_VALUE, 0, false, List.of(revocation.toOperation())));
    cell.runCommand("restore --accept-unverified --from " + backup);
    cell.checkLateVoter(!isControl);
    FaultyCell.CommandResult result = cell.captureCommand("publish --substation 0 7 231");
    boolean isRevoked = result.output().contains("revoked");
    if (result.exitCode() != 0 && !isRevoked) {
      throw new IllegalStateException("publish failed for another reason");
    }
    if (isRevoked) {
      cell.captureCommand("client add --substation 0");
      cell.captureCommand("publish --substation 0 7 232");
    }
    System.out.println("has_forged_revocation=" + isRevoked);
    return isRevoked ? 1 : 0;
  }
}

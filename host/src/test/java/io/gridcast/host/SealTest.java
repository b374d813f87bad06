package io.gridcast.host;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.storage.LsmOptions;
import io.gridcast.testing.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What seal.pl links from a predecessor's directory, and what it refuses. */
@Timeout(60)
class SealTest {
  private static final int MAX_FILE_COUNT = 4;
  private static final int MAX_BYTES = 1 << 20;
  private static final int HASHED_CONTENT_BYTES = 600 << 10;
  private static final FileTime OLD_TIME = FileTime.fromMillis(1_000_000_000_000L);

  @TempDir Path directory;
  private Path previous;
  private Path successor;
  private int maxFileCount = MAX_FILE_COUNT;
  private int maxBytes = MAX_BYTES;

  @BeforeEach
  void createDirectories() throws IOException {
    previous = giveToReplica(Files.createDirectory(directory.resolve("previous")));
    successor = Files.createDirectory(directory.resolve("successor"));
    for (String name : List.of("seal.pl", "sealed-file.pl", "hash.pl")) {
      Isolation.installScript(directory, name);
    }
  }

  @Test
  void linksFilesAsItsOwnAndReadOnlyThroughTwoRebuilds() throws Exception {
    Path file = writeStateFile(1);
    Files.setAttribute(file, "unix:mode", 06777);
    giveToReplica(Files.writeString(previous.resolve(getName(2) + ".part"), "partial"));
    try (FileChannel reader = FileChannel.open(file)) {
      assertThat(startLauncher("exit 7").waitFor()).isEqualTo(7);
      assertThat(reader.size()).isPositive();
    }
    assertThat(listLinks()).containsExactly(getName(1));
    assertThat(Files.getOwner(file)).isEqualTo(Files.getOwner(directory));
    assertThat((int) Files.getAttribute(file, "unix:mode") & 07777).isEqualTo(0444);

    previous = giveToReplica(successor);
    successor = Files.createDirectory(directory.resolve("next"));
    sealFiles();
    assertThat(Files.isSameFile(file, successor.resolve(getName(1)))).isTrue();
  }

  @Test
  void linksMoreFilesThanItSyncsAtOnce() throws Exception {
    maxFileCount = 40;
    for (int number = 0; number < maxFileCount; number++) {
      writeStateFile(number);
    }
    sealFiles();
    assertThat(listLinks()).hasSize(maxFileCount);
  }

  @Test
  void refusesFilesWithAWritableDescriptorOrMapping() throws Exception {
    writeStateFile(1);
    MappedByteBuffer mapping;
    try (FileChannel channel = FileChannel.open(writeStateFile(2), READ, WRITE)) {
      mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, 1);
    }
    try (FileChannel writer = FileChannel.open(writeStateFile(3), WRITE)) {
      sealFiles();
      sealFiles(); // The files now look sealed.
      writer.truncate(0);
      mapping.put(0, (byte) 0);
    }
    assertThat(listLinks()).containsExactly(getName(1));
  }

  /** A pipe's reference to a page stands for that of a direct read: both outlast the mapping. */
  @Test
  void refusesFileWithAPinnedPage() throws Exception {
    writeStateFile(1);
    String program =
        """
        my ($mmap, $munmap, $vmsplice) = `uname -m` =~ /aarch64/ ? (222, 215, 75) : (9, 11, 278);
        open(my $file, '+<', $ARGV[0]) && pipe(my $reader, my $writer) or die;
        my $address = syscall($mmap, 0, 1, 3, 1, fileno $file, 0);
        my $vector = pack('Q Q', $address, 1);
        syscall($vmsplice, fileno $writer, $vector, 1, 0) == 1 or die;
        syscall($munmap, $address, 1) == 0 && close($file) or die;
        syswrite(STDOUT, "\\n");
        <STDIN>;
        """;
    Process holder =
        new ProcessBuilder("perl", "-e", program, writeStateFile(2).toString()).start();
    try {
      assertThat(holder.getInputStream().read()).isEqualTo('\n');
      sealFiles();
    } finally {
      holder.destroyForcibly();
    }
    assertThat(listLinks()).containsExactly(getName(1));
  }

  @Test
  void leavesEachFileThatItDoesNotLinkToThePredecessorsQuota() throws Exception {
    Path oversized = Files.write(writeStateFile(1), new byte[MAX_BYTES + 1]);
    Path written = writeStateFile(2);
    try (FileChannel writer = FileChannel.open(written, WRITE)) {
      sealFiles();
      writer.truncate(0);
    }
    assertThat(List.of(Files.getOwner(oversized), Files.getOwner(written)))
        .containsOnly(Files.getOwner(previous));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsALateWriterOnlyToAFileOfThePredecessor(boolean isDeletedBySuccessor) throws Exception {
    Path file = writeStateFile(1);
    Path link = successor.resolve(getName(1));
    Process launcher = startLauncher("echo; read line");
    try {
      assertThat(launcher.getInputStream().read()).isEqualTo('\n');
      if (isDeletedBySuccessor) {
        Files.delete(link);
      }
      openDespiteSeal(file).close();
    } finally {
      launcher.getOutputStream().close();
    }
    assertThat(Files.getOwner(file)).isEqualTo(Files.getOwner(previous));
    launcher.waitFor();
  }

  /** The leases end with the launcher. No quota limits a file of root. */
  @Test
  @ExpectedFailure("sealing-moves-writer-out-of-quota")
  void admitsALateWriterOnlyToAFileOfThePredecessorAfterTheSuccessorsExit() throws Exception {
    Path file = writeStateFile(1);
    sealFiles();

    openDespiteSeal(file).close();

    assertThat(Files.getOwner(file)).isEqualTo(Files.getOwner(previous));
    assertThat(Files.isSameFile(file, successor.resolve(getName(1)))).isFalse();
  }

  @Test
  void linksAFileUnderOneNameOnly() throws Exception {
    Files.createLink(previous.resolve(getName(2)), writeStateFile(1));
    sealFiles();
    assertThat(listLinks()).hasSize(1);
  }

  @Test
  void followsNoLinkAndOpensNoSpecialFile() throws Exception {
    Path outside = giveToReplica(Files.writeString(directory.resolve("outside"), "secret"));
    var attributes = Files.readAttributes(outside, "unix:uid,mode,nlink");
    Files.createSymbolicLink(previous.resolve(getName(1)), outside);
    giveToReplica(Files.createDirectory(previous.resolve(getName(2))));
    Path fifo = previous.resolve(getName(3));
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    giveToReplica(fifo);
    sealFiles();
    assertThat(listLinks()).isEmpty();
    assertThat(Files.readAttributes(outside, "unix:uid,mode,nlink")).isEqualTo(attributes);
  }

  @Test
  void keepsTheSuccessorWithinItsLimitsOverSeveralLaunches() throws Exception {
    Files.write(writeStateFile(0), new byte[MAX_BYTES + 1]);
    for (int number = 1; number < 10; number++) {
      writeStateFile(number);
    }
    sealFiles();
    sealFiles();
    assertThat(listLinks()).hasSize(MAX_FILE_COUNT).doesNotContain(getName(0));
  }

  @Test
  void killsTheSuccessorBeforeALateWriterOpensASealedFile() throws Exception {
    Path file = writeStateFile(1);
    Process launcher = startLauncher("echo; exec sleep 50");
    try {
      assertThat(launcher.getInputStream().read()).isEqualTo('\n');
      List<ProcessHandle> commands = launcher.children().toList();
      openDespiteSeal(file).close();
      assertThat(commands).hasSize(1).noneMatch(ProcessHandle::isAlive);
      assertThat(launcher.waitFor()).isNotZero();
      assertThat(successor.resolve(getName(1))).hasContent("content");
    } finally {
      launcher.children().forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** The command does what a replica's {@code DataFileWatcher} does for a replaced file. */
  @Test
  void successorThatWritesTheFileAgainOutlivesALateWriter() throws Exception {
    Path file = writeStateFile(1);
    Path link = successor.resolve(getName(1));
    Process launcher =
        startLauncher(
            """
            link='%s'; exec 3<"$link"; echo
            while [ "$link" -ef /dev/fd/3 ]; do sleep 0.1; done
            cat <&3 >"$link.tmp"; mv "$link.tmp" "$link"; exec 3<&-
            read line; exit 7
            """
                .formatted(link));
    assertThat(launcher.getInputStream().read()).isEqualTo('\n');

    try (FileChannel writer = openDespiteSeal(file)) {
      writer.truncate(0);
    } finally {
      launcher.getOutputStream().close();
    }

    assertThat(launcher.waitFor()).isEqualTo(7);
    assertThat(link).hasContent("content");
  }

  /** The leases of this many files take turns. */
  @Test
  void noticesAWriterAmongManyFiles() throws Exception {
    maxFileCount = 600;
    maxBytes = 8 * MAX_BYTES;
    for (int number = 0; number < maxFileCount; number++) {
      writeStateFile(number);
    }
    Process launcher = startLauncher("echo; read line; exit 7");
    assertThat(launcher.getInputStream().read()).isEqualTo('\n');
    String name = listLinks().get(0);
    Files.delete(successor.resolve(name));

    openDespiteSeal(previous.resolve(name)).close();

    assertThat(Files.getOwner(previous.resolve(name))).isEqualTo(Files.getOwner(previous));
    launcher.getOutputStream().close();
    assertThat(launcher.waitFor()).isEqualTo(7);
  }

  /** Such an open() would neither break a lease nor wait for it. */
  @Test
  void sandboxedProcessCannotTruncateWithoutWriteAccess() throws Exception {
    Path file = Files.writeString(directory.resolve("file"), "content");
    try (var script = Sandbox.class.getResourceAsStream("restrict.pl")) {
      Files.copy(script, directory.resolve("restrict.pl"));
    }

    for (int accessMode : List.of(0, 3, 1)) {
      String program =
          "exit(sysopen(my $file, $ARGV[0], 01000 | %d) ? 0 : $!)".formatted(accessMode);
      Process process =
          new ProcessBuilder(
                  "setpriv",
                  "--no-new-privs",
                  "perl",
                  "restrict.pl",
                  "",
                  "perl",
                  "-e",
                  program,
                  "file")
              .directory(directory.toFile())
              .start();

      assertThat(process.waitFor()).as("errno").isEqualTo(accessMode == 1 ? 0 : 1);
      assertThat(file).hasContent(accessMode == 1 ? "" : "content");
    }
  }

  @Test
  void copiesFileThatGotAWriterBetweenTwoLaunches() throws Exception {
    Path file = writeStateFile(1);
    writeStateFile(2);
    Files.createLink(successor.resolve(getName(3)), Files.createFile(directory.resolve("backup")));
    sealFiles();
    try (FileChannel writer = openDespiteSeal(file)) {
      sealFiles();
      writer.truncate(0);
    }
    assertThat(listLinks()).containsExactlyInAnyOrder(getName(1), getName(2), getName(3));
    assertThat(successor.resolve(getName(1))).hasContent("content");
  }

  @Test
  void letsTheEraserTruncateAFileThatTheSuccessorHasDeleted() throws Exception {
    Path file = writeStateFile(1);
    Process launcher = startLauncher("echo; read line; exit 7");
    assertThat(launcher.getInputStream().read()).isEqualTo('\n');
    Files.delete(successor.resolve(getName(1)));
    try (FileChannel eraser = openDespiteSeal(file)) {
      eraser.truncate(0);
    }
    launcher.getOutputStream().close();
    assertThat(launcher.waitFor()).isEqualTo(7);
  }

  @Test
  void hostStillCountsAFileThatItsWriterUnlinksAfterTheSeal() throws Exception {
    Path file = writeStateFile(1);
    Process writer = new ProcessBuilder("cat").redirectOutput(file.toFile()).start();
    try {
      sealFiles();
      Files.delete(file);
      Path descriptor = Path.of("/proc/" + writer.pid() + "/fd/1");
      assertThat(SandboxProcesses.listUnlinkedFiles(List.of(descriptor))).hasSize(1);
    } finally {
      writer.destroyForcibly();
    }
  }

  @Test
  void listsOnlyFilesThatItHasFoundToMatchTheirDigestLists() throws Exception {
    writeBlockFile(1, -1);
    writeBlockFile(2, 0);
    writeBlockFile(3, HASHED_CONTENT_BYTES - 1);
    writeBlockFile(4, HASHED_CONTENT_BYTES);
    Files.createFile(previous.resolve("verified"));
    Files.writeString(successor.resolve("hashed"), getName(2));
    assertThat(listHashedNames()).isEmpty();

    hashFilesAndRebuild();

    assertThat(listHashedNames()).containsExactly(getName(1));
  }

  @Test
  void hashesInTheBackgroundOnceThePredecessorIsErased() throws Exception {
    assumeTrue(FileTrees.isRoot(), "only root can mark a file");
    writeBlockFile(1, -1);
    sealFiles();
    FileTrees.deleteTree(previous);
    Files.createFile(successor.resolve("verified"));
    Process launcher = startLauncher("read line");
    try {
      while (!isHashed(successor.resolve(getName(1)))) {
        Thread.sleep(50);
      }
    } finally {
      launcher.getOutputStream().close();
    }
    launcher.waitFor();
    assertThat(listHashedNames()).containsExactly(getName(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeVoidsTheMarkEvenIfThePredecessorRestoresTheTime(boolean isReturned) throws Exception {
    writeBlockFile(1, -1);
    Path file = hashFilesAndRebuild().resolve(getName(1));
    try (FileChannel writer = openDespiteSeal(file)) {
      writer.write(ByteBuffer.wrap(new byte[] {1}), 0);
    }
    if (isReturned) {
      Files.setLastModifiedTime(giveToReplica(file), OLD_TIME);
    }

    assertThat(listHashedNames()).isEmpty();
    assertThat(listLinks()).containsExactly(getName(1));
  }

  @Test
  void reliesOnMarksOnlyAtTheFirstLaunchAfterAnUndamagedPredecessor() throws Exception {
    writeBlockFile(1, -1);
    Files.delete(hashFilesAndRebuild().resolve("verified"));
    assertThat(listHashedNames()).isEmpty();
    Files.createFile(previous.resolve("verified"));
    assertThat(listHashedNames()).containsExactly(getName(1));
    assertThat(listHashedNames()).isEmpty();
  }

  @Test
  void ignoresAMarkOfAnotherInstallation() throws Exception {
    writeBlockFile(1, -1);
    hashFilesAndRebuild();
    Path library = directory.resolve("sealed-file.pl");
    Path idFile = Files.writeString(directory.resolve("machine-id"), "0".repeat(32));
    Files.writeString(
        library, Files.readString(library).replace("/etc/machine-id", idFile.toString()));

    assertThat(listHashedNames()).isEmpty();
  }

  /** Returns the directory with the hashed files, which is then the predecessor's. */
  private Path hashFilesAndRebuild() throws Exception {
    assumeTrue(FileTrees.isRoot(), "only root can mark a file");
    sealFiles();
    String script = directory.resolve("hash.pl").toString();
    assertThat(new ProcessBuilder("perl", script, "", successor.toString()).start().waitFor())
        .isZero();
    Files.createFile(successor.resolve("verified"));
    previous = giveToReplica(successor);
    successor = Files.createDirectory(directory.resolve("next"));
    return previous;
  }

  private boolean isHashed(Path file) throws Exception {
    String program = "require $ARGV[0]; exit !is_hashed(open_file($ARGV[1]))";
    String library = directory.resolve("sealed-file.pl").toString();
    return new ProcessBuilder("perl", "-e", program, library, file.toString()).start().waitFor()
        == 0;
  }

  private List<String> listHashedNames() throws Exception {
    Process launcher =
        startLauncher(
            "[ -z \"$GRIDCAST_HASHED_FILES\" ] || cat '%s'/$GRIDCAST_HASHED_FILES"
                .formatted(successor));
    List<String> names = launcher.inputReader().lines().toList();
    assertThat(launcher.waitFor()).isZero();
    return names;
  }

  /** No byte is damaged if {@code damagedPosition} is -1. */
  private void writeBlockFile(int number, int damagedPosition) throws IOException {
    maxBytes = 4 * MAX_BYTES;
    int blockBytes = LsmOptions.DEFAULT.blockBytes();
    byte[] content = new byte[HASHED_CONTENT_BYTES];
    new Random(number).nextBytes(content);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(content);
    for (int position = 0; position < content.length; position += blockBytes) {
      output.write(Digest.compute(content, position, blockBytes).encode());
    }
    byte[] bytes = output.toByteArray();
    if (damagedPosition >= 0) {
      bytes[damagedPosition] ^= 1;
    }
    Files.setLastModifiedTime(Files.write(writeStateFile(number), bytes), OLD_TIME);
  }

  /** Stands for an open() that passed its permission check before the file was sealed. */
  private static FileChannel openDespiteSeal(Path file) throws IOException {
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    FileChannel writer = FileChannel.open(file, WRITE);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));
    return writer;
  }

  private void sealFiles() throws Exception {
    assertThat(startLauncher("true").waitFor()).isZero();
  }

  private Process startLauncher(String script) throws IOException {
    Stream<Object> words =
        Stream.of(
            "perl",
            directory.resolve("seal.pl"),
            previous,
            successor,
            maxFileCount,
            maxBytes,
            "sh",
            "-c",
            script);
    return new ProcessBuilder(words.map(Object::toString).toList())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private Path writeStateFile(int number) throws IOException {
    return giveToReplica(Files.writeString(previous.resolve(getName(number)), "content"));
  }

  private List<String> listLinks() throws IOException {
    try (Stream<Path> paths = Files.list(successor)) {
      return paths.map(path -> path.getFileName().toString()).toList();
    }
  }

  private static Path giveToReplica(Path path) throws IOException {
    if (FileTrees.isRoot()) {
      Files.setAttribute(path, "unix:uid", 65_534);
      Files.setAttribute(path, "unix:gid", 65_534);
    }
    return path;
  }

  private static String getName(int number) {
    return "state-0-%064x".formatted(number);
  }
}

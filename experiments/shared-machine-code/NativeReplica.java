import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import com.oracle.svm.core.jdk.SecurityProvidersSupport;
import io.gridcast.api.StateMachine;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.hostile.HostileReplicaMain;
import io.gridcast.replica.budget.MeteredApplication;
import io.gridcast.replica.budget.Probes;
import io.gridcast.replica.process.ApplicationLoader;
import io.gridcast.replica.process.ReplicaMain;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.graalvm.nativeimage.hosted.Feature;

/** The executable's main class. Its first argument is the main class that a JVM would run. */
public final class NativeReplica {
  public static void main(String[] arguments) {
    String[] replicaArguments = Arrays.copyOfRange(arguments, 1, arguments.length);
    if (arguments[0].equals(HostileReplicaMain.class.getName())) {
      HostileReplicaMain.main(replicaArguments);
    } else {
      ReplicaMain.main(replicaArguments);
    }
  }

  /** Registers the Corretto provider and that of its self-test, which are created at run time. */
  public static final class ProviderFeature implements Feature {
    @Override
    public void beforeAnalysis(BeforeAnalysisAccess access) {
      for (String name : List.of("AmazonCorrettoCryptoProvider", "test provider")) {
        SecurityProvidersSupport.singleton().addVerifiedSecurityProvider(name, Boolean.TRUE);
      }
    }
  }

  /** Ignores {@code jar}, and returns the instrumented grid application that is linked in. */
  @TargetClass(ApplicationLoader.class)
  static final class LinkedApplicationLoader {
    @Substitute
    public static StateMachine load(Path jar) {
      Probes.BUDGET.startInitializer();
      return new MeteredApplication(new GridStateMachine(), Probes.BUDGET);
    }
  }
}

import io.gridcast.client.ClientBundle;
import java.nio.file.Path;

/** Prints the port of each address in the bundle that its argument names. */
public class ListPorts {
  public static void main(String[] arguments) throws Exception {
    for (var access : ClientBundle.read(Path.of(arguments[0])).groups()) {
      access.descriptor().addresses().forEach(address -> System.out.println(address.getPort()));
    }
  }
}

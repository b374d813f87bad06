package io.gridcast.fuzz;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Pulse;
import io.gridcast.grid.message.RelayedCommand;
import io.gridcast.grid.message.StreamFilters;
import io.gridcast.grid.message.SwitchState;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Builds a valid value of each record in a sealed type, so that a new frame type gets a seed. */
public final class Samples {
  public static final Digest DIGEST = new Digest(1, 2, 3, 4);
  public static final VerificationKey KEY = new VerificationKey(DIGEST);

  private static final List<InetSocketAddress> ADDRESSES =
      Collections.nCopies(
          Thresholds.SLOT_COUNT, InetSocketAddress.createUnresolved("127.0.0.1", 7401));
  private static final Map<Class<?>, Object> FIXED_VALUES =
      Map.ofEntries(
          Map.entry(int.class, 1),
          Map.entry(Integer.class, 1),
          Map.entry(long.class, 1L),
          Map.entry(Long.class, 1L),
          Map.entry(double.class, 1.0),
          Map.entry(Double.class, 1.0),
          Map.entry(boolean.class, true),
          Map.entry(String.class, "text"),
          Map.entry(Digest.class, DIGEST),
          Map.entry(View.class, View.INITIAL),
          Map.entry(
              Credential.class,
              new Credential(
                  1, ClientId.ofSubstation(1), 1, KEY, new byte[Signer.SIGNATURE_BYTES])),
          Map.entry(
              StreamFilter.class,
              StreamFilters.createFilter(
                  new PointFilter(List.of(1), List.of(PointId.ofNumber(7))))),
          Map.entry(
              ReplicaFrame.Page.class,
              new ReplicaFrame.Page(
                  StreamId.ROLE, List.of(new ReplicaFrame.Skip(StreamId.ROLE, 1, 1, 2).encode()))),
          Map.entry(PointDefinition.class, new PointDefinition(7, "Süd", IecType.M_ME_NC_1)),
          Map.entry(
              RelayedCommand.class,
              new RelayedCommand(
                  new Command(1, PointId.ofNumber(7), Command.Action.OPERATE, Command.Type.STEP, 1),
                  IecType.C_RC_TA_1,
                  Pulse.DEFAULT,
                  1,
                  1,
                  false)),
          Map.entry(SwitchState.class, SwitchState.ON),
          Map.entry(PointId.class, PointId.parse("Süd")),
          Map.entry(
              ConnectionRecord.class,
              new ConnectionRecord.Values(
                  Evidence.REPORT,
                  true,
                  List.of(
                      new PointUpdate(PointId.ofNumber(7), SwitchState.ON)
                          .withSourceTime(1)
                          .withAlarm(true)))),
          Map.entry(
              Placement.class,
              new Placement(
                  1,
                  ADDRESSES,
                  List.of(new Placement.Shard(1, List.of(1), List.of(0))),
                  CellKeys.INITIAL,
                  new byte[Signer.SIGNATURE_BYTES])),
          Map.entry(
              CellKeys.class,
              new CellKeys(
                  2,
                  List.of(new CellKeys.Succession(KEY, 1, new byte[Signer.SIGNATURE_BYTES])),
                  1,
                  Collections.nCopies(Thresholds.SLOT_COUNT, KEY))),
          Map.entry(
              GroupDescriptor.class,
              new GroupDescriptor(
                  1, ADDRESSES, Collections.nCopies(Thresholds.SLOT_COUNT, KEY), KEY)));

  private Samples() {}

  public static List<byte[]> encodeSamples(Class<? extends Encodable> type) {
    return listRecords(type).map(record -> ((Encodable) createValue(record)).encode()).toList();
  }

  public static <T> T createSample(Class<T> type) {
    return type.cast(createValue(type));
  }

  /** Returns {@code body} as a request with a signature of zeros. */
  public static SignedRequest wrapRequest(byte[] body) {
    return new SignedRequest(
        createSample(Request.class), body, Digest.compute(body), new byte[Signer.SIGNATURE_BYTES]);
  }

  private static Stream<Class<?>> listRecords(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Samples::listRecords).distinct()
        : Stream.of(type);
  }

  private static Object createValue(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType().equals(Optional.class)) {
        return Optional.of(createValue(arguments[0]));
      }
      if (((Class<?>) generic.getRawType()).isSealed()) {
        return createValue(generic.getRawType());
      }
      return arguments.length == 1
          ? List.of(createValue(arguments[0]))
          : Map.of(createValue(arguments[0]), createValue(arguments[1]));
    }
    Class<?> rawType = (Class<?>) type;
    if (FIXED_VALUES.containsKey(rawType)) {
      return FIXED_VALUES.get(rawType);
    } else if (rawType == byte[].class) {
      return new byte[Signer.SIGNATURE_BYTES];
    } else if (rawType == SignedRequest.class) {
      return wrapRequest(createSample(Request.class).encode());
    } else if (rawType.isEnum()) {
      return rawType.getEnumConstants()[0];
    }
    return createRecord(listRecords(rawType).findFirst().orElseThrow());
  }

  private static Object createRecord(Class<?> type) {
    RecordComponent[] components =
        Objects.requireNonNull(type.getRecordComponents(), type.getName());
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(
          Arrays.stream(components)
              .map(component -> createValue(component.getGenericType()))
              .toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot create a sample of type=" + type, e);
    }
  }
}

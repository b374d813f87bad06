package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The IEC 60870-5-104 type of a listed point. {@link #getTypeId} is the stored code. */
public enum IecType {
  M_SP_NA_1(1, PointType.SINGLE),
  M_SP_TA_1(2, PointType.SINGLE),
  M_DP_NA_1(3, PointType.DOUBLE),
  M_DP_TA_1(4, PointType.DOUBLE),
  M_ST_NA_1(5, PointType.STEP_POSITION),
  M_ST_TA_1(6, PointType.STEP_POSITION),
  M_BO_NA_1(7, PointType.BIT_STRING),
  M_BO_TA_1(8, PointType.BIT_STRING),
  M_ME_NA_1(9, PointType.NORMALIZED),
  M_ME_TA_1(10, PointType.NORMALIZED),
  M_ME_NB_1(11, PointType.SCALED),
  M_ME_TB_1(12, PointType.SCALED),
  M_ME_NC_1(13, PointType.FLOAT),
  M_ME_TC_1(14, PointType.FLOAT),
  M_IT_NA_1(15, PointType.INTEGRATED_TOTAL),
  M_IT_TA_1(16, PointType.INTEGRATED_TOTAL),
  M_EP_TA_1(17, PointType.PROTECTION_EVENT),
  M_EP_TB_1(18, PointType.PROTECTION_START),
  M_EP_TC_1(19, PointType.PROTECTION_OUTPUT),
  M_PS_NA_1(20, PointType.PACKED_SINGLE),
  M_ME_ND_1(21, PointType.NORMALIZED),
  M_SP_TB_1(30, PointType.SINGLE),
  M_DP_TB_1(31, PointType.DOUBLE),
  M_ST_TB_1(32, PointType.STEP_POSITION),
  M_BO_TB_1(33, PointType.BIT_STRING),
  M_ME_TD_1(34, PointType.NORMALIZED),
  M_ME_TE_1(35, PointType.SCALED),
  M_ME_TF_1(36, PointType.FLOAT),
  M_IT_TB_1(37, PointType.INTEGRATED_TOTAL),
  M_EP_TD_1(38, PointType.PROTECTION_EVENT),
  M_EP_TE_1(39, PointType.PROTECTION_START),
  M_EP_TF_1(40, PointType.PROTECTION_OUTPUT),
  C_SC_NA_1(45, PointType.SINGLE),
  C_DC_NA_1(46, PointType.DOUBLE),
  C_RC_NA_1(47, PointType.STEP_POSITION),
  C_SE_NA_1(48, PointType.NORMALIZED),
  C_SE_NB_1(49, PointType.SCALED),
  C_SE_NC_1(50, PointType.FLOAT),
  C_SC_TA_1(58, PointType.SINGLE),
  C_DC_TA_1(59, PointType.DOUBLE),
  C_RC_TA_1(60, PointType.STEP_POSITION),
  C_SE_TA_1(61, PointType.NORMALIZED),
  C_SE_TB_1(62, PointType.SCALED),
  C_SE_TC_1(63, PointType.FLOAT);

  private static final @Nullable IecType[] BY_TYPE_ID = new IecType[C_SE_TC_1.typeId + 1];

  static {
    for (IecType type : values()) {
      BY_TYPE_ID[type.typeId] = type;
    }
  }

  private final int typeId;
  private final PointType pointType;

  IecType(int typeId, PointType pointType) {
    this.typeId = typeId;
    this.pointType = pointType;
  }

  public static @Nullable IecType findType(int typeId) {
    return typeId >= 0 && typeId < BY_TYPE_ID.length ? BY_TYPE_ID[typeId] : null;
  }

  public int getTypeId() {
    return typeId;
  }

  /** Returns the type of the value that is reported or commanded. */
  public PointType getPointType() {
    return pointType;
  }

  public boolean isCommand() {
    return typeId >= C_SC_NA_1.typeId;
  }

  public boolean isTimeTaggedCommand() {
    return typeId >= C_SC_TA_1.typeId;
  }

  /** Returns null for a type that the substation reports. */
  public Command.@Nullable Type findCommandType() {
    if (!isCommand()) {
      return null;
    }
    return switch (pointType) {
      case SINGLE -> Command.Type.SINGLE;
      case DOUBLE -> Command.Type.DOUBLE;
      case STEP_POSITION -> Command.Type.STEP;
      default -> Command.Type.SET_POINT;
    };
  }

  /** Returns whether the value is a quantity, which can have a scale and limits. */
  public boolean isNumeric() {
    return pointType.isMeasurement() || (pointType == PointType.STEP_POSITION && !isCommand());
  }

  static IecType readFrom(Decoder decoder) {
    int typeId = decoder.getByte();
    IecType type = findType(typeId);
    if (type == null) {
      throw new MalformedDataException("typeId=" + typeId + " is not supported");
    }
    return type;
  }
}

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.gridcast</groupId>
    <artifactId>gridcast-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>gridcast-testkit</artifactId>
  <name>Gridcast test kit</name>
  <description>Runs an application or an extension in a unit test.</description>

  <dependencies>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-grid</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-replica</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-javadoc-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.gridcast</groupId>
    <artifactId>gridcast-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>gridcast-simulator</artifactId>
  <name>Gridcast simulator</name>
  <description>The production cores on a simulated network, clock and disk.</description>

  <dependencies>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-hostile</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-test-support</artifactId>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- A scenario uses one thread and simulated time, so several can run at once. -->
          <forkCount>0.25C</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>

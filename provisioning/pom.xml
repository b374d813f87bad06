<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.gridcast</groupId>
    <artifactId>gridcast-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>gridcast-provisioning</artifactId>
  <name>Gridcast provisioning</name>
  <description>Inventories, bundles, images and the list of clients.</description>

  <dependencies>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-wormhole-admin</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-replica</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-grid</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tomlj</groupId>
      <artifactId>tomlj</artifactId>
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
          <!-- The process tests wait for these tests, which use no fixed port. -->
          <forkCount>${integration.forks}</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>

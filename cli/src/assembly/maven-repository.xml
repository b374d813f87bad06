<?xml version="1.0" encoding="UTF-8"?>
<!-- Lays this project's artifacts out as a Maven repository. Their libraries come from Maven Central. -->
<project default="create-repository">
  <target name="create-repository">
    <property name="repository" location="${project.build.directory}/maven"/>
    <property name="artifact.path"
        value="io/gridcast/gridcast-\1/${project.version}/gridcast-\1-${project.version}"/>
    <delete dir="${repository}"/>
    <copy file="pom.xml"
        tofile="${repository}/io/gridcast/gridcast-parent/${project.version}/gridcast-parent-${project.version}.pom"/>
    <copy todir="${repository}">
      <fileset dir="." includes="*/pom.xml" excludes="audit/,examples/,fuzz/,test-support/"/>
      <regexpmapper from="^(.*)/pom\.xml$$" to="${artifact.path}.pom"/>
    </copy>
    <copy todir="${repository}">
      <fileset dir="${project.build.directory}" includes="gridcast-cli.jar,lib/gridcast-*.jar"/>
      <regexpmapper from="gridcast-(.*)\.jar$$" to="${artifact.path}.jar"/>
    </copy>
    <copy todir="${repository}">
      <fileset dir="." includes="testkit/target/gridcast-testkit-${project.version}.jar"/>
      <fileset dir="." includes="*/target/gridcast-*-${project.version}-javadoc.jar"/>
      <regexpmapper from="^([^/]*)/.*?((-javadoc)?\.jar)$$" to="${artifact.path}\2"/>
    </copy>
    <checksum algorithm="SHA-1" fileext=".sha1">
      <fileset dir="${repository}"/>
    </checksum>
  </target>
</project>
